#pragma once

#include "support/story.h"

// For stories in which audio itself is the load.
namespace lanternhall::story {

inline Names numbered(size_t count) {
  Names names;
  for (size_t node = 0; node < count; ++node) names.push_back("m" + std::to_string(node));
  return names;
}

inline constexpr uint8_t kQuietRoom = 70;
inline constexpr uint8_t kVoice = 30;

// Microphones beside the floors, which send for as long as the story is run through them. Members
// are numbered().
class OpenRooms {
 public:
  // Nodes from `first` up to `end`, none of which may hold a floor.
  OpenRooms(Story& call, sim::NodeId first, sim::NodeId end, uint8_t level = kQuietRoom)
      : call_(call), names_(numbered(end)), first_(first), level_(level), began_(call.now()) {}

  void run_for(Duration length) {
    const Time end = call_.now() + length;
    const int count = static_cast<int>(names_.size() - first_);
    while (call_.now() < end) {
      call_.run_for(began_ + check::kAudioInterval * ++captures_ / count - call_.now());
      capture(first_ + captures_ % count);
    }
  }

 private:
  void capture(sim::NodeId node) {
    const check::Stamp stamp{.captured = call_.now(),
                             .number = check::audio_number_at(call_.now()),
                             .speaker = node,
                             .floor = check::kNoFloor};
    std::array<uint8_t, 92> payload{};
    check::write_synthetic(stamp, payload);
    const MediaPacket packet{.audio_level = level_, .payload = payload};
    call_.tell(names_[node], [&](Peer& peer, Time now) { peer.publish(now, packet); });
  }

  Story& call_;
  Names names_;
  sim::NodeId first_;
  uint8_t level_;
  Time began_;
  int captures_ = 0;
};

// Twelve join on one shared link, and three send beside the floor. A squeeze of 3 s then begins.
inline OpenRooms gather_and_squeeze(Story& call, uint8_t level) {
  const Names all = numbered(12);
  call.join_all(all, {.claimed_kbps = 8000});
  call.give_floor("m11");
  OpenRooms rooms(call, 0, 3, level);
  call.impair(all, {.shared_kbps = 4600});
  rooms.run_for(6s);
  call.impair(all, {.shared_kbps = 2000}, 3s);
  return rooms;
}

// The share of the first floor's audio, captured since then, that came to the member in time.
inline double voice_in_time(const Story& call, const std::string& name, Time since) {
  const Time until = call.now() - media::kPlayable;
  const auto came = std::ranges::count_if(call.diary(name).arrivals, [&](const Arrival& arrival) {
    const check::Stamp& stamp = arrival.stamp;
    return stamp.kind == MediaKind::kAudio && stamp.floor == 0 && stamp.captured >= since &&
           stamp.captured < until && arrival.time - stamp.captured <= media::kPlayable;
  });
  return static_cast<double>(came) / static_cast<double>((until - since) / check::kAudioInterval);
}

}  // namespace lanternhall::story
