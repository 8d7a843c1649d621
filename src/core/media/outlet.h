#pragma once

#include <memory>
#include <vector>

#include "core/media/feed_gate.h"
#include "core/media/gallery/gate.h"
#include "core/media/hop/hop_sender.h"
#include "core/media/store/cursors.h"
#include "core/media/uplink/room.h"

namespace lanternhall::media {

enum class Direction : uint8_t { kFeed, kUpload };

constexpr Duration time_to_send(size_t bytes, uint32_t kbps) {
  return Duration{bytes * 8000 / std::max(kbps, 1U)};
}

// A child that has no picture is sent a stream in order from a keyframe, until it has caught up.
struct CatchUp {
  Stream* stream = nullptr;
  Number next = 0;
  Number live_from = 0;  // where the stream stood when the child came
  Time starts;
  Time keyframe_born;
};

// A hop that this peer sends on.
struct Hop {
  HopSender sender;
  Direction direction = Direction::kFeed;
  Time opened;
  Time next_heartbeat;
  uint8_t quick_heartbeats = 0;
  bool confirmed = false;  // a report has come
  Onward onward = Onward::kNothing;
  uint8_t heartbeats_in_a_row = 0;
  bool packs = false;   // one end is a page, which pays for each datagram, whatever its size
  bool sparse = false;  // see kSparseInterval
  bool declines_sound = false;
  bool fenced = false;  // the gate refused, so nothing is sent before the next heartbeat

  bool video_allowed = true;  // always on a feed
  bool video_wanted = true;   // by an upload's receiver
  bool video_waits = false;   // the upload's receiver seems to have died
  Gate gate;                  // of a feed
  // A feed without room for all audio carries only those who talk, and in shared datagrams.
  Time short_until = kLongAgo;
  Time audio_waits_until = kLongAgo;

  std::vector<CatchUp> catch_ups;

  bool goes_onward() const { return onward != Onward::kNothing; }
  bool carries_video() const { return video_allowed; }
  bool catches_up(const Stream& stream, Number number) const {
    return std::ranges::any_of(catch_ups, [&](const CatchUp& catch_up) {
      return catch_up.stream == &stream && number >= catch_up.next;
    });
  }
};

// Sends all of this peer's media. It serves the queues of all hops at the uplink's pace, the most
// urgent first, and sends heartbeats on hops that are idle.
class Outlet {
 public:
  Outlet(Context& context, Transport& transport, FeedGate& gate, const CallRate& call_rate);

  // Replaces any such hop. Its first datagrams leave at the next flush().
  Hop& open(MemberId to, Direction direction);
  void close(MemberId to, Direction direction);
  Hop* find(MemberId to, Direction direction) const;
  // Those with the most listeners come first.
  std::span<const std::unique_ptr<Hop>> hops() const { return hops_; }

  bool can_upload_twice() const;

  // All uploads share one gate, so that a new root gets the same sizes as the last one did.
  Gate& upload_gate() { return upload_gate_; }
  bool carries(const Hop& hop, const Stream& stream, Number number) const;
  // What first transmissions of media may take of the uplink.
  uint32_t media_kbps() const;

  // Queues a packet, and any redundancy that it calls for.
  void offer(Hop& hop, Stream& stream, const Stream::Slot& slot);
  // The same for a packet that the receiver's cursor shows it to lack.
  void replay(Hop& hop, Stream& stream, const Stream::Slot& slot, const Cursor& cursor);
  // The same for every hop in that direction, sending at once while the uplink is free.
  void send_to_all(Direction direction, Stream& stream, const Stream::Slot& slot);
  // False if the report is for an earlier session.
  bool on_report(Hop& hop, const Report& report);
  void flush();
  // Holds everything until the next flush(), so that packets which arrived in one datagram leave in
  // one.
  void gather() { gathering_ = true; }
  // Sends a heartbeat down every feed now.
  void beat_feeds();
  // How much longer than usual this peer's parent may now take between two datagrams.
  Duration idle_pause() const { return gate_.beats_slowly() ? kIdleInterval : Duration{}; }
  Time deadline() const { return deadline_; }

  void expect_the_usual(Hop& hop) const;
  void expect_reach(Duration reach) { expected_reach_ = reach; }
  // Returns true, once, after a stall of this peer's link has ended.
  bool take_ended_stall();
  Audience audience(Direction direction = Direction::kFeed) const;
  const Budget& budget() const { return transport_.budget(); }
  // Call a few times a second. All audio together takes `audio_kbps` of a feed.
  void review(uint32_t audio_kbps);

 private:
  bool audio_overdrawn() const;
  void weigh_room_for_audio(Hop& hop) const;
  Scarcity scarcity() const;
  void offer_overtakers(Hop& hop, Stream& stream, Number keyframe);
  bool link_stalled();
  Duration pause_in_upload(const Hop& hop, Duration usual) const;
  Duration pause_after(const Hop& hop, std::optional<Priority> sent) const;
  bool send(Hop& hop, std::optional<Priority> waiting);
  void send_audio(Hop& hop);
  void send_group(Hop& hop, Priority priority);
  Time lingers_until(const Hop& hop) const;
  Time clear_at(const Hop& hop, Priority priority) const;
  bool is_clear(const Hop& hop, Priority priority) const;
  Hop* most_urgent(Priority priority) const;
  void send_backlog();
  size_t bytes_waiting_for_uplink() const;
  void beat(Hop& hop);
  void update_deadline();

  Context& context_;
  Transport& transport_;
  FeedGate& gate_;
  const CallRate& call_rate_;
  std::vector<std::unique_ptr<Hop>> hops_;
  Gate upload_gate_;
  uint8_t next_session_;
  Time backlog_since_ = kNever;
  size_t backlog_bytes_ = 0;
  Time last_heard_ = kLongAgo;  // from anyone; brought up to date only when it looks old
  Duration expected_reach_{};
  bool gathering_ = false;
  bool stalled_ = false;
  bool stall_ended_ = false;
  float video_scarcity_ = 1;
  bool crowded_ = false;  // at the last review
  uint32_t audio_kbps_ = 0;
  Time deadline_ = kNever;
};

}  // namespace lanternhall::media
