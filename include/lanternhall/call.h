#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <tuple>
#include <vector>

#include "lanternhall/options.h"

#pragma GCC visibility push(default)

namespace lanternhall {

enum class CallState {
  kJoining,
  kConnected,
  kRecovering,
  kDisconnected,
  kLeft,
  kKicked,
  kWaiting,  // in the lobby, for a moderator to admit this member
};

// What a stranger with the invite meets. Whoever has been a member comes straight in.
enum class Door { kOpen, kLobby, kLocked };

enum class Track { kAudio, kVideo /* the camera */, kScreen };

enum class Action {
  kChat,  // the argument is the text
  // A moderator's orders. The argument is a member's name.
  kMute,
  kUnmute,
  kKick,
  kPromote,
  kReplaceInvite,  // takes no argument
  // The argument is a member's name, or empty for the best one.
  kMove,
  kTransferHost,
  // For a moderator, where the call's council is lost for good. It waits for absent members who
  // may hold later events, unless the argument is "force".
  kReopen,
  kUnban,       // a moderator's order. The argument is the name of someone who was kicked
  kDeleteChat,  // a moderator's order, for all chat so far. No argument
  kSetCouncil,  // a moderator's order. The argument is "members" or "servers"

  // Any member's requests.
  kPost,       // the argument is an application's own event, of up to 900 bytes of any kind
  kRecording,  // says whether this member records. The argument is "on" or "off"
  kRaiseHand,  // no argument
  kLowerHand,  // the argument is empty, or for a moderator another member's name
  // A moderator's orders.
  kMuteMicrophone,  // switches off the microphone of the named member, who may switch it on again
  kMuteAll,         // the same for all but the moderators. No argument
  kWhoMayChat,      // the argument is "everyone" or "moderators"
  kWhoMayShare,     // the same, for screens
  kEnd,             // has everyone leave. No argument
  kDoor,            // the argument is "open", "lobby" or "locked"
  kAdmit,           // the argument is the name of someone who waits
  kTurnAway,        // the same
  kDemote,          // takes the named moderator's rights back
  kWhoMayJoin,      // only the owner's. The argument is "everyone" or "granted"
  kWhoMaySpeak,     // the argument is "everyone" or "moderators"
  kWhoMayRecord,    // the same
  kGiveFloor,       // the named guest may speak all the same
  kTakeFloor,       // and no longer
  kSetTitle,        // the argument is the title, of up to 200 bytes
  kOpenVote,        // the argument is the question and 2 to 10 choices, one a line
  kCloseVote,       // no argument
};

// The kind of reason that an event's text gives. Decide by this, since any release may reword the
// text. Later releases may add kinds.
enum class CallCause {
  kOther,       // the text is for whoever runs the program, and may name a file or an address
  kOtherPlain,  // the text can be shown to anyone

  // Why a member is not let in, or has stopped.
  kNameTaken,
  kNameKept,   // for a moderator who is away
  kOtherName,  // this identity is in the call under another name
  kKeptOut,    // by the door, or by a moderator who answered the lobby
  kInviteReplaced,
  kJoinedElsewhere,  // another process with this identity has taken its place
  kKicked,
  kMeetingEnded,
  kForked,  // the call has gone on without events that this member holds
  kDiskFails,
  kOtherVersion,

  // Why a member is disconnected, or waits.
  kNobodyFound,    // the servers know of nobody in the meeting
  kOffline,        // neither a member nor a server answers
  kNetworkBlocks,  // members were found, but no connection gets through
  kPoorDownlink,
  kHearsNobody,
  kNotHeard,
  kServerSilent,  // events wait, while sound and video go on
  kOnlyListens,   // the same, and this member may not send
  kAwaitsReopening,
  kServerFull,

  // Why a request has failed.
  kNotInCall,
  kNoRoomForChat,
  kMayHaveBeenObeyed,  // a mute was not stored, but may have switched microphones off

  // What a warning is about.
  kEarlierCall,       // the state folder's call was resumed, and no new one started
  kStillSwitchedOff,  // a device is off, as the last run left it
};

// The text of a kEnded whose cause is CallCause::kMeetingEnded.
inline constexpr std::string_view kMeetingEnded = "the meeting has ended";

struct CallEvent {
  // Each type lists the fields that it sets.
  enum class Type {
    // The call's log: every member gets these in one order, and `index` rises by 1.
    kJoin,    // index, name
    kLeave,   // index, name
    kMute,    // index, name, target, since_switched_on
    kUnmute,  // index, name, target
    kKick,    // index, name, target
    kChat,    // index, name, text

    // state; when disconnected, text says why, target is "reopen" if that helps, and names are the
    // absent members whom this member's kReopen waits for
    kState,
    kHost,            // name
    kParent,          // name, which is empty at the root
    kAcked,           // request; index, or 0 if the request is not in the log
    kRefused,         // request, text: it never will take effect
    kInvite,          // text: the new invite
    kSpeakers,        // names: who talks
    kKeyframeWanted,  // index: the camera's size that should make a keyframe; packet: as RTCP
    kAudio,           // name, packet; text: the codec as SDP names it, once it is recognised
    kVideo,           // the same
    kWarning,         // text
    kEnded,           // the last event. text says why, unless the member left as asked

    kRoot,     // name: where media comes from, or empty while none does; text: its epoch, as 3,17,4
    kHistory,  // text: an id, before the log's first event, and after a reopening
    kMembers,  // members() has changed; names and since_switched_on, for mutes not yet saved
    kShowing,  // showing() has changed
    kSend,     // layers_kbps() has changed; text: "camera" or "screen"
    kScreen,   // as kVideo
    kScreenKeyframeWanted,  // packet: the request as RTCP
    kSenderReport,          // name; packet: RTCP that aligns one of its streams with the others

    // A line that cannot be stored just now. One of the next two follows, or else kMaybeSaved,
    // with the same fields.
    kUnsaved,     // name, text; index: the line's own number in this run, and no place in the log
    kSaved,       // its kChat is the next event of the log
    kNeverSaved,  // target: why. Its author has "gone", or it was "refused" or "forgotten"

    kForgotten,    // index: the log goes on after this one, without the events so far. text: the
                   // first. target: "reopen" if a reopening has skipped those indexes
    kChatDeleted,  // name: the moderator; index: the last that it covers

    // More of the call's log. Each has an index, and its author's name.
    kPost,            // text: the body
    kRecording,       // text: "on" or "off"
    kHandRaised,      // nothing more
    kHandLowered,     // target: whose
    kMuteMicrophone,  // target
    kMuteAll,         // nothing more
    kWhoMayChat,      // text: "everyone" or "moderators"
    kWhoMayShare,     // the same
    kEnd,             // nothing more. If this member was in the call by then, it now leaves
    kDoor,            // text: "open", "lobby" or "locked"
    kAdmit,           // target
    kTurnAway,        // target

    kMeeting,  // meeting() has changed
    // name: the moderator, whose order has switched this member's microphone off. With
    // since_switched_on it was a kMute, which switches camera and screen off too.
    kMicrophoneOff,

    kUnknown,     // request, text: it was sent, and this member cannot learn whether it took effect
    kMaybeSaved,  // the line's fate may never be known. If it is, kSaved or kNeverSaved still comes

    // An order that has no index: name, target, time_ms; text: "promote", "demote", "unban",
    // "delete_chat", "replace_invite", "set_council", or with no name "lobby", if that closes an
    // open door.
    // For "delete_chat", index: the last that is deleted.
    kOrder,

    // Yet more of the call's log, each with an index and its author's name.
    kWhoMayJoin,    // text: "everyone" or "granted"
    kWhoMaySpeak,   // text: "everyone" or "moderators"
    kWhoMayRecord,  // the same
    kGiveFloor,     // target
    kTakeFloor,     // target
    kTitle,         // text
    kVoteOpened,    // text: as for kOpenVote
    kBallot,        // text: the choice
    kVoteClosed,    // text: the result in words. meeting() has its numbers

    kMessage,  // name, id, account; text: the body; target: this member, if it is private
  };

  // It is one of the call's log.
  bool is_logged() const {
    return type <= Type::kChat || (type >= Type::kPost && type <= Type::kTurnAway) ||
           (type >= Type::kWhoMayJoin && type <= Type::kVoteClosed);
  }

  Type type = Type::kState;
  std::string name;
  std::string target;
  std::string text;
  uint64_t index = 0;
  uint64_t request = 0;
  CallState state = CallState::kJoining;
  // The mute is of this member, and later than any that it knew of when it last switched its
  // microphone or camera on, in whichever run.
  bool since_switched_on = false;
  std::vector<std::string> names;
  std::vector<uint8_t> packet;
  // These two are for events of the log.
  uint64_t time_ms = 0;             // Unix time by the host's clock, or 0 if that was before 0.5.0
  bool begins_meeting = false;      // it is its meeting's first, or a kForgotten that covers that
  bool after_meeting = false;       // a kLeave or kUnmute that was logged once its meeting was over
  bool target_was_present = false;  // a kKick of someone who had not left
  // Of `name` and `target`, as in CallMember.
  uint64_t id = 0;
  std::string account;
  uint64_t target_id = 0;
  std::string target_account;
  bool by_service = false;
  // Of the text of a kState, kRefused, kUnknown, kWarning or kEnded.
  CallCause cause = CallCause::kOther;
};

// A talker's picture, a screen or this member's own camera, which has stopped for want of room.
struct StoppedTrack {
  std::string name;
  Track track = Track::kVideo;
  std::string link;  // that is short: "uplink", "downlink", or "upstream" for one further up
  std::string of;    // whose link it is, or above whom
};

// The path to another member that has been heard in the last few seconds.
struct CallPath {
  struct Way {
    uint32_t arrived = 0;  // datagrams so far. Both counts begin again with a new link
    int64_t lost = 0;      // before any repair. It falls again when a straggler comes
    uint32_t queue_ms = 0;
  };
  std::string name;
  bool direct = false;  // and not through a third member
  uint32_t round_trip_ms = 0;
  Way in;  // from that member
  Way out;
};

struct CallStats {
  CallState state = CallState::kJoining;
  std::string host;
  std::string parent;
  std::vector<std::string> members;
  std::vector<std::string> children;
  std::map<std::string, double, std::less<>> figures;  // under W3C's WebRTC names where they exist
  std::vector<StoppedTrack> stopped_video;
  std::vector<std::string> banned;  // those who were kicked, and have not been unbanned
  std::vector<CallPath> paths;
};

struct CallMember {
  std::string name;
  bool moderator = false;
  bool muted = false;      // by a moderator
  bool microphone = true;  // this and the next are the member's own choice
  bool camera = true;
  bool away = false;        // its program runs, but its person is not there
  bool silent = false;      // its program has not answered for about 1.5 s
  bool stand_in = false;    // a moderator only among guests, and only while no other attends
  uint64_t id = 0;          // unlike its name, never another member's
  bool relay_only = false;  // see CallOptions
  std::string account;      // as its grant names it, if it has one
  bool by_grant = false;    // a moderator only by that, who lacks some of the rights
  bool is_service = false;

  // By what a person sees of them, which leaves out the id.
  friend bool operator==(const CallMember& a, const CallMember& b) {
    return std::tie(a.name, a.moderator, a.muted, a.microphone, a.camera, a.away, a.silent,
                    a.stand_in, a.by_grant) == std::tie(b.name, b.moderator, b.muted, b.microphone,
                                                        b.camera, b.away, b.silent, b.stand_in,
                                                        b.by_grant);
  }
};

struct CallVote {
  uint64_t index = 0;  // of the event that opened it
  std::string question;
  std::vector<std::string> choices;
  std::vector<uint32_t> totals;
  uint32_t electorate = 0;  // those who were present as it opened
  bool is_open = true;
  std::string fingerprint;  // of the question and every ballot, for people to compare
  std::vector<std::string> yet_to_vote;
};

// How the meeting is being run. It is the same at every member.
struct CallMeeting {
  Door door = Door::kOpen;
  std::vector<CallMember>
      waiting;  // in the order of their coming, with only `name`, `silent` and `id`
  std::vector<std::string> hands;      // in the order of their raising
  std::vector<std::string> recording;  // the members who say that they record
  bool only_moderators_chat = false;
  bool only_moderators_share = false;
  bool only_moderators_speak = false;
  bool only_moderators_record = false;
  bool demands_grants = false;
  std::vector<std::string> floor;  // the guests who may speak all the same
  std::string title;
  std::optional<CallVote> vote;  // the meeting's latest
};

// A member that saves data relays only if nobody else can, and sends only its camera's smallest
// size.
enum class DataMode {
  kNormal,
  kSaver,      // about 170 MB an hour: the talker at its smallest. A screen comes on top
  kSoundOnly,  // about 50 MB an hour, with no pictures
  kNoMedia,    // no sound either, as for a bot that reads only events
};

// Those who talk and those who are pinned come at their best, and the other tiles, latest to talk
// first, at their smallest. A screen takes no tile.
struct WatchOptions {
  uint32_t tiles = 9;             // cameras, up to 49. 0 is no video at all
  std::vector<std::string> pins;  // members' names
  uint32_t max_kbps = 0;          // a cap on all media, audio too. 0 is none
  // If any are named, only they and the pins are shown, as on one page of a gallery.
  std::vector<std::string> page;
  DataMode data = DataMode::kNormal;
  // How high talkers and pins are drawn, and the other tiles, in pixels. No larger size is fetched
  // than that needs, and a tile of up to 150 comes at half its frame rate. 0 is as said above.
  uint32_t stage_height = 0;
  uint32_t tile_height = 0;
};

struct ShownTrack {
  std::string name;
  Track track = Track::kVideo;
  uint32_t layer = 0;  // which of the camera's sizes
};

// The URIs of RTP header extensions by their ids, as in SDP's extmap lines.
using HeaderExtensions = std::map<uint32_t, std::string>;

// One member of one call. It runs on threads of its own, so an application that is slow to take
// events holds up nobody else. Any thread may call any method.
class Call {
 public:
  // Starts or joins, and returns before connecting. Throws std::runtime_error, naming the cause.
  explicit Call(const CallOptions& options);
  // The same, with the council for a new call. A call that exists keeps its own.
  Call(const CallOptions& options, Council council);
  // Leaves in good order, which takes as long as leave(). If the disk has stalled, the state folder
  // stays in use until it answers.
  ~Call();

  // As the others see it, which may come from the state folder or the login.
  std::string name() const;
  std::string invite() const;
  // As grants name the call. It is no secret. Empty for a call from before release 0.6.
  std::string id() const;
  // What a browser opens to join. Empty until a rendezvous that serves the page has answered.
  std::string link() const;
  // An invite that also holds this member's identity, for its own use from another machine. Empty
  // unless it is a moderator.
  std::string moderator_link() const;
  CallStats stats() const;
  std::vector<CallMember> members() const;
  CallMeeting meeting() const;
  // The pictures that are arriving.
  std::vector<ShownTrack> showing() const;
  // The most that each size of this member's camera or screen should take. A size at 0 is not
  // wanted or not carried, and may pause. Empty until the track has been sent.
  std::vector<uint32_t> layers_kbps(Track track) const;

  // Nothing if the time runs out, or if kEnded has been taken.
  std::optional<CallEvent> next_event(std::chrono::milliseconds timeout);
  // Readable while an event waits, for use in the application's own poll(). Do not read it.
  int event_fd() const;
  // The next run on this state folder repeats the log's events after that index, though they have
  // been taken. Memory holds them until the index is raised. Call it before taking them.
  void keep_events_after(uint64_t index);

  // Returns the id that one kAcked, kRefused or kUnknown will carry.
  uint64_t request(Action action, std::string_view argument = {});
  // An order for the very person that members() or meeting() once listed. It is refused if someone
  // else has taken the name since.
  uint64_t order(Action action, const CallMember& target);
  // Casts this member's one ballot in the vote that the event with that index opened.
  uint64_t vote(uint64_t index, std::string_view choice);
  // Up to 900 bytes of UTF-8 that are not stored, and are passed on until their life of up to 30 s
  // is over. Only `to` can open them, if one is given, and kAcked then says that it has.
  uint64_t send_message(std::string_view body, const CallMember& to = {},
                        std::chrono::milliseconds life = std::chrono::seconds(5));

  // The others get these bytes, but for the exceptions in docs/real-media.md.
  // Throws std::length_error over 1,500 bytes.
  void send_rtp(Track track, std::span<const uint8_t> packet);
  // For a camera in two or three sizes, say so before sending it. Each listener then gets one size
  // at a time, renumbered as one stream. Layer 0 is the smallest.
  void set_camera_layers(uint32_t count);
  void send_camera_rtp(uint32_t layer, std::span<const uint8_t> packet);
  // An encoder's RTCP, whose sender reports keep picture and sound together. Without them the
  // streams are aligned by when they are sent.
  void send_rtcp(Track track, std::span<const uint8_t> packet);
  // RTCP that says what has arrived from that encoder, to ask for every second or so if it stops
  // without. Empty while it sends nothing.
  std::vector<uint8_t> receiver_report(Track track, uint32_t layer = 0);
  // What that track's header extensions mean. They then reach each listener under its own ids, and
  // any others are removed. Throws std::invalid_argument for a bad id or URI, as does the next.
  void declare_extensions(Track track, const HeaderExtensions& extensions);
  // The only ones that packets are to arrive with. Without this, the audio level is 1 and the
  // rotation 3, and a sender that has declared none keeps its own.
  void accept_extensions(const HeaderExtensions& extensions);
  // For a decoder that has lost its picture.
  void request_keyframe(std::string_view speaker);
  // For a decoder that lacks the picture of a screen in showing(). Once that stands still, its
  // packets since the last keyframe come again as kScreen, stamped with the present. They also
  // come unasked, after a loss in their midst is repaired or an overlapping encoder takes over.
  void replay_screen(std::string_view speaker);

  // Throws std::invalid_argument past 49 tiles or pins.
  void watch(const WatchOptions& options);
  // While one is off its packets go nowhere, and the others see that in members(). The state
  // folder remembers both, so a restart switches nothing on.
  void set_microphone(bool on);
  void set_camera(bool on);
  bool microphone_on() const;
  bool camera_on() const;
  // Switch it off when sharing ends, or newcomers are shown its last picture as a still one.
  void set_screen(bool on);
  // The audio that you send holds the screen's sound, so it passes while the screen is on, even if
  // the microphone is off. You then leave the microphone out of it yourself. It is off at first,
  // and after kMicrophoneOff.
  void set_screen_sound(bool on);
  // Nobody is at this member's window. It still relays, but sends nothing whatever its switches
  // say.
  void set_away(bool away);

  // Hands this peer's children and the host's job to others. False if the time ran out first,
  // or if network_changed() or a wake took that back.
  bool about_to_sleep(std::chrono::milliseconds timeout);
  // The machine woke, did not sleep after all, or has a new address. Takes up duties again.
  void network_changed();

  // Hands over and leaves. kEnded follows within 3 s, or 21 s while its seat is being handed on.
  void leave();

 private:
  class Engine;
  std::unique_ptr<Engine> engine_;
};

}  // namespace lanternhall

#pragma GCC visibility pop
