#pragma once

#include "core/boundary/context.h"
#include "core/link/directory.h"
#include "core/link/transport.h"
#include "core/media/audio_age.h"
#include "core/media/feed_gate.h"
#include "core/media/feeds.h"
#include "core/media/intake.h"
#include "core/media/late_speech.h"
#include "core/media/noise_floor.h"
#include "core/media/relay.h"
#include "core/media/uplink/room.h"
#include "core/media/uploads.h"
#include "core/membership/call_view.h"

namespace lanternhall {

// The bytes that are left for cursors in a request to a parent.
inline constexpr size_t kMaxCursorBytes = kMaxMessageBytes - 160;

// Moves packets from speakers to the root, and down the edges that the tree opens.
//
// A speaker's packets are numbered by Studio, and sent to the root by Uploads. Intake receives each
// hop, and reports its losses. Relay decides which packets enter the tree, and delivers and
// forwards them. Switchboard decides which video each child gets, and Viewer which the application
// gets. Everything leaves through Outlet. docs/media.md describes the design.
class Media {
 public:
  Media(Context& context, Transport& transport, const CallView& call, FeedGate& gate);

  // Channel::kMedia: feedback from children, and speakers' packets on their way to the root.
  void on_message(const Contact& from, Reader& body);
  // The rest of a feed datagram that the tree has admitted, and may have held since it arrived.
  void on_feed(const Contact& parent, Reader& body, Time arrived);
  // The view of the call has changed.
  void on_log_changed();
  // The peer's Place has another root or backup, or it may now originate or no longer.
  void on_root_changed();
  void doubt_root(bool in_doubt) { uploads_.doubt_root(in_doubt); }
  // Repairs are asked of the new parent from now on, including the holes that the last one left.
  void on_parent_changed();
  void on_timer();
  Time deadline() const;

  void publish(const MediaPacket& packet, bool stale = false);
  bool request_keyframe(MemberId speaker);
  void watch(Watching watching);
  // SendGate::live() may have changed.
  void on_devices_changed(Devices before);
  void sift_screen(const std::function<bool(ByteView)>& stays);

  // Where this peer is in each stream, for a candidate to replay from. There is at least one page.
  std::vector<Bytes> cursor_pages() const;
  // Sends a first datagram at once, then replays. Replaces any feed that the child had.
  void open_feed(MemberId child, ByteView cursors, bool was_fed);
  void close_feed(MemberId child);
  void beat_feeds() { outlet_.beat_feeds(); }
  // When the tree last carried a picture or an audible sound through this peer.
  Time active_at() const { return relay_.active_at(); }

  // For a standby's pulse: each speaker's newest audio, if it has come since then.
  void write_newest_audio(Writer& out, Time since, Duration trip) const;
  // The same of what speakers have sent to this peer as the backup, as it would choose as the root.
  void write_uploaded_audio(Writer& out, Duration trip) const;
  // The same from a pulse that the tree has admitted.
  void on_standby_audio(ByteView audio);

  // Those who send their media to this peer.
  std::vector<MemberId> uploaders() const { return intake_.uploaders(); }

  // Sets the reach of children that are about to move here, which counts as if they already had.
  void expect_reach(Duration reach);
  const media::AudioAge& audio_age() const { return audio_age_; }
  media::LateSpeech& late_speech() { return late_speech_; }
  // How much later the feed could come, and still be in time for everyone below this peer.
  Duration slack() const;

  // Delays what this root originates, while it moves below another root whose media comes `lag`
  // later. Zero ends that.
  void ease_origination(Duration lag) { relay_.ease_origination(lag); }
  Duration origination_lag() const { return relay_.origination_lag(); }

  Room room() const;
  // The rate that room() assumes for one feed: a usual view, or what the members' uplinks can
  // afford.
  uint32_t feed_kbps() const { return call_rate_.kbps(); }
  // A feed can be thinned to fit its link.
  bool layered() const { return switchboard_.modest_kbps() != UINT32_MAX; }
  uint32_t audio_kbps() const { return switchboard_.audio_kbps(); }
  // This peer's own downlink, or its cap on the rate, would limit anyone below it.
  bool video_paused() const { return switchboard_.narrow(); }
  // It has asked its parent for a datagram only every kSparseInterval.
  bool is_fed_sparsely() const { return switchboard_.is_fed_sparsely(); }
  bool receives_video() const { return viewer_.receives_video(); }
  void add_stats(PeerStats& stats) const { switchboard_.add_stats(stats); }
  void outline(Footprint& footprint, const link::Directory& directory) const;
  // The figure behind room(): the claim, or what has been measured instead.
  uint32_t uplink_kbps() const { return transport_.budget().room_kbps; }

 private:
  bool may_be_packed(const Contact& sender) const;
  void on_upload(const Contact& sender, Reader& body, media::Onward onward);
  void note_audio_age(const media::Entry& entry, Time arrived);
  void follow_mute();
  bool withholds_silence() const;
  void repeat_slide_until(Time time);
  void send_own(media::Stream& stream, const media::Packet& packet);
  void review_if_due();
  void price_view();

  Context& context_;
  Transport& transport_;
  const CallView& call_;
  media::Streams streams_;
  media::CallRate call_rate_;
  media::Outlet outlet_;
  media::KeyframeRequests keyframes_;
  media::SpeakerChoice choice_;
  media::Intake intake_;
  media::NoiseFloor noise_floor_;
  media::Studio studio_;
  media::Uploads uploads_;
  media::Pictures pictures_;
  media::Viewer viewer_;
  media::Switchboard switchboard_;
  media::Relay relay_;
  media::Feeds feeds_;
  media::AudioAge audio_age_;
  media::LateSpeech late_speech_;
  Time sounded_at_ = kLongAgo;  // when this member's microphone last had sound
  Time next_review_;
};

}  // namespace lanternhall
