#pragma once

#include <deque>

#include "core/peer.h"
#include "session/figures.h"
#include "session/incoming_media.h"
#include "session/membership.h"
#include "session/outgoing_media.h"
#include "session/profile_saver.h"

namespace lanternhall {

// With its pins trimmed. It fails if that is more than can be watched.
Result<Watching> checked_watching(Watching watching);

// A real member of a call: the core's Peer with its invite, its switches and RTP. The program, the
// library and the page all run this. Like Peer it has no sockets, threads, clocks or files: feed it
// inputs with the time, and after any input call handle_timeout() when next_deadline() comes.
class CallSession final : private Driver {
 public:
  // Unless it says otherwise, each is called from handle_timeout() or flush(), and may give the
  // session any request.
  class Listener : public IncomingMedia::Listener {
   public:
    virtual void on_event(const Event& event) = 0;
    // As Driver::taken_through(), and called from inside the peer.
    virtual uint64_t taken_through() const = 0;
    // Trouble that the user should hear of, though the call goes on.
    virtual void on_warning(const Reason& what) = 0;
    virtual void on_ready_to_sleep() {}
    // In its place, from network_changed() if that comes first.
    virtual void on_staying_awake() {}
    // From leave().
    virtual void on_leaving() {}
    // Again and again while OwnDeparture::is_extended().
    virtual void on_leave_extended() {}
    // After the event that says why: the peer left, was kicked or was refused. Within 3 s of that,
    // or of leave() unless that is extended.
    virtual void on_ended() = 0;
  };

  CallSession(Membership membership, Platform& platform, Listener& listener, Time now);
  // Why it cannot run, if what was stored cannot be read. It must then be given no input.
  const std::string& failure() const { return peer_.failure(); }

  // From the platform. A `failure` names the cause, and is empty if all went well.
  void handle_datagram(Time now, const Address& from, std::span<uint8_t> datagram);
  void handle_write_done(Time now, WriteId write, const std::string& failure);
  void handle_read_done(Time now, Records records, const std::string& failure);
  void handle_save_done(Time now, ProfilePart part, const std::string& failure);
  void handle_timeout(Time now);
  Time next_deadline() const;
  // Tells the listener what has happened, and runs no timer. A platform that calls this after each
  // batch of input saves the timeout that would otherwise be due at once.
  void flush(Time now);
  // For the platform's news of the network, which needs nothing more of the session.
  Peer& peer(Time now);
  void warn(const Reason& what) override { warnings_.push_back(what); }
  // Until when storage may be waited for, by a platform that begins to close now.
  Time close_by(Time now) const;

  // From the user.
  void submit(Time now, Request request);
  // For a request with this id and content. One whose id is a count matches only in its series.
  RequestToken token_for(std::string_view request, bool is_counted) const;
  // Requests then wait until the new series is on disk.
  void begin_series(Time now);
  // Once it has ended, and its caller has all answers. The next run then knows no retries.
  void forget_requests();
  // They act at once. The request is acknowledged once they are stored too.
  // What was taken in before `since` stays behind the switch, though it is read later.
  void set_devices(Time now, Devices devices, std::optional<RequestId> request = std::nullopt,
                   Time since = kNever);
  // Nobody is there to switch devices on. So all come on now, and only set_devices() and a mute of
  // the microphone alone switch one off.
  void leave_unattended(Time now);
  void set_away(Time now, bool away, Time since = kNever);
  // Gives the cause if checked_watching() fails, and then changes nothing.
  [[nodiscard]] std::string watch(Time now, Watching watching);
  void expect_voice() { peer_.expect_voice(); }
  void leave(Time now);
  void prepare_to_sleep(Time now);
  // After a wake, or with a new address.
  void network_changed(Time now);

  // From encoders. False if the datagram is over kMaxPayloadBytes. It was taken in at `taken`.
  bool send_rtp(Time now, rtp::Input input, ByteView datagram, Time taken);
  void send_rtcp(Time now, rtp::Input input, ByteView datagram);
  // Their settings, and the RTCP that goes back to them.
  OutgoingMedia& outgoing() { return outgoing_; }
  const OutgoingMedia& outgoing() const { return outgoing_; }

  // From players. False if nobody of that name sends video.
  bool request_keyframe(Time now, std::string_view speaker);
  void request_keyframe(Time now, uint32_t ssrc);
  // Gives that member's screen to on_media() again, if it is being shown and stands still.
  void replay_screen(std::string_view speaker) { incoming_.replay_screen(peer_.id_of(speaker)); }
  // The ids under which the listener wants header extensions. Any that are not listed are removed.
  void accept_extensions(rtp::ExtensionIds ids) { incoming_.accept_extensions(std::move(ids)); }

  const std::string& name() const { return name_; }
  // What may be passed on. See to_string() and meeting_fragment().
  Invite invite() const;
  // See moderators_fragment(). Empty unless this member is a moderator, and no stand-in.
  std::string moderator_link() const;
  std::string why_no_moderator_link() const {
    return entered_ ? "not a moderator" : "not in the call yet, so ask again once connected";
  }
  // Differs from call to call.
  std::string id_of(const HistoryBegan& history) const;
  const Devices& devices() const { return peer_.gate().switches(); }
  // Of this member, and news to it when it last switched its microphone or camera on.
  bool is_mute_since_switched_on(const Applied& event) const;
  // From before this run was in the call. Those come all at once, and however many they are, the
  // listener has not fallen behind by them.
  bool is_inherited(const Event& event) const;
  const Watching& watching() const { return watching_; }
  const Peer& peer() const { return peer_; }
  std::vector<Figure> figures() const;
  bool has_ended() const { return ended_; }
  // Of the latest input.
  Time now() const { return now_; }

 private:
  void send(const Address& to, ByteView datagram, Cargo cargo) override {
    platform_.send(to, datagram, cargo);
  }
  void send_near(const Address& to, ByteView datagram, uint8_t hops) override {
    platform_.send_near(to, datagram, hops);
  }
  void close_socket(uint16_t spare) override { platform_.close_socket(spare); }
  void keep_mappings(uint32_t count) override { platform_.keep_mappings(count); }
  void keep_applied_requests(const Bytes& requests) override;
  void write(DiskWrite write) override { platform_.write(std::move(write)); }
  void read(const DiskRead& read) override { platform_.read(read); }
  void deliver(MemberId speaker, const MediaPacket& packet) override {
    incoming_.deliver(now_, speaker, packet);
  }
  void recall(MemberId speaker, const MediaPacket& packet) override {
    incoming_.recall(now_, speaker, packet);
  }
  void remind(MemberId speaker, ByteView payload) override {
    incoming_.remind(now_, speaker, payload);
  }
  void put_away(MemberId camera) override { incoming_.put_away(camera); }
  void notify(const Event& event) override;
  std::optional<Duration> date() const override { return platform_.date(); }
  uint64_t taken_through() const override { return listener_.taken_through(); }
  void confirm_entry() override { entered_ = confirmed_ = true; }

  Time advance(Time now) { return now_ = std::max(now_, now); }
  bool has_news() const;
  void withdraw_from_screen(ByteView goodbye);
  void store_confirmed();
  bool precedes_switching_on(uint64_t index) const;
  std::optional<MicrophoneMuted> whole_mute_in(const Event& event) const;
  void note_announced(const Applied& event);
  bool is_news(const MicrophoneMuted& mute);
  bool is_news_of_lifted_limit(uint64_t index) const;
  bool switch_off(const MicrophoneMuted& mute);
  void announce(const Event& event);
  void end(const Event& last);

  Platform& platform_;
  Listener& listener_;
  Time now_;
  std::string name_;
  Secret identity_;
  Invite invite_;
  bool confirmed_ = false;  // these two, by the call, and that is yet to be stored
  std::vector<HostPort> given_rendezvous_;
  bool entered_ = false;
  bool is_creator_;
  uint64_t inherited_through_ = 0;
  uint64_t replayed_through_ = 0;   // of those, before it could be heard
  uint64_t announced_through_ = 0;  // the log's events
  bool awaits_series_ = false;
  bool switched_on_since_foretold_ = false;  // the latest mute of this member
  bool switched_on_before_entry_ = false;
  bool is_unattended_ = false;
  bool resumes_microphone_ = false;  // it is unattended, and only a moderator wants it off
  std::deque<Event> events_;
  std::vector<Reason> warnings_;

  Watching watching_;

  bool going_to_sleep_ = false;
  bool leaves_last_ = false;
  bool has_said_unknown_ = false;  // of a request's fate, which the next run can find out
  bool ended_ = false;
  Time ending_ = kNever;  // when the listener is told
  Time ended_at_ = kLongAgo;

  ProfileSaver saver_;
  OutgoingMedia outgoing_;
  IncomingMedia incoming_;
  Peer peer_;  // last, since it acts as it is made
};

}  // namespace lanternhall
