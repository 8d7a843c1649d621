#include "check/meters/picture_meter.h"

#include <utility>

namespace lanternhall::check {
namespace {

constexpr uint32_t kTalkerFrames = 10;  // a second, to count as seen
constexpr uint32_t kTileFrames = 5;
// A camera's size is meant to change for this long after it takes or leaves a floor.
constexpr Duration kChangeOfTalker = 3s;

}  // namespace

void PictureMeter::update(NodeId node, bool present) {
  NodeState& state = nodes_[node];
  const Time now = call_.now;
  // Frames that were still in time when the peer went are not owed to it.
  const Time owed_until = present ? now : now - kOnTime;
  state.present.set(present, owed_until);
  for (size_t floor = 0; floor < state.floors.size(); ++floor) {
    const NodeId holder = call_.holders[floor];
    state.floors[floor].listened.set(present && holder != node && holder != kNoNode, owed_until);
  }
  const bool talks = call_.holds_floor(node);
  if (std::exchange(state.talks, talks) != talks) state.talk_changed_at = now;
  state.on.set(present && !state.muted && (talks || call_.members[node].camera), now);
}

void PictureMeter::set_muted(NodeId node, bool muted) {
  nodes_[node].muted = muted;
  update(node, nodes_[node].present.is_open());
}

void PictureMeter::on_picture(NodeId node, const Picture& picture) {
  NodeState& state = nodes_[node];
  Tile& tile = grown(state.tiles, picture.speaker);
  const bool resized =
      std::exchange(tile.layer, picture.layer) != picture.layer && tile.newest >= 0;
  if (resized && call_.measuring() &&
      call_.now - nodes_[picture.speaker].talk_changed_at > kChangeOfTalker) {
    ++layer_changes_;
  }
  // One instant in two sizes is one frame.
  if (picture.number <= tile.newest) return;
  tile.newest = picture.number;
  if (picture.captured < call_.truth.measured_from) return;

  const size_t second = (picture.captured - call_.truth.measured_from) / 1s;
  ++grown(tile.frames, second);
  if (picture.floor == kNoFloor) return;
  Second& of_talker = grown(state.floors[picture.floor].seconds, second);
  ++of_talker.frames;
  of_talker.bytes += picture.bytes;
}

bool PictureMeter::lasts(const Spans& spans, size_t second) const {
  const Time from = call_.truth.measured_from + second * 1s;
  return spans.covers(from, from + 1s);
}

void PictureMeter::count_talkers(const NodeState& state, size_t second,
                                 GroupResults& totals) const {
  for (const Floor& floor : state.floors) {
    if (!lasts(floor.listened, second)) continue;
    ++totals.talker_seconds;
    if (second >= floor.seconds.size()) continue;
    totals.talker_seconds_seen += floor.seconds[second].frames >= kTalkerFrames ? 1 : 0;
    totals.talker_bytes += floor.seconds[second].bytes;
  }
}

void PictureMeter::count_tiles(NodeId node, size_t second, GroupResults& totals) const {
  const std::vector<Tile>& tiles = nodes_[node].tiles;
  const std::vector<NodeId>& pins = call_.members[node].pins;
  struct Count {
    uint32_t live = 0;
    uint32_t seen = 0;
  };
  Count pinned;
  Count others;
  for (NodeId camera = 0; camera < call_.nodes(); ++camera) {
    const bool live = camera != node && lasts(nodes_[camera].on, second);
    Count& count = live && std::ranges::count(pins, camera) > 0 ? pinned : others;
    count.live += live ? 1 : 0;
    if (camera >= tiles.size() || second >= tiles[camera].frames.size()) continue;
    count.seen += tiles[camera].frames[second] >= kTileFrames ? 1 : 0;
  }
  const uint32_t wanted = std::min(call_.truth.tiles, pinned.live + others.live);
  if (wanted == 0) return;
  const uint64_t seen = pinned.seen + std::min(others.seen, wanted - pinned.live);
  ++totals.tile_seconds;
  totals.tiles_seen_ppm += seen * 1'000'000 / wanted;
}

void PictureMeter::finish(GroupResults& totals) const {
  totals.layer_changes += layer_changes_;
  const size_t seconds =
      (std::min(call_.now, call_.truth.measured_until) - call_.truth.measured_from) / 1s;
  for (NodeId node = 0; node < call_.nodes() && call_.now > call_.truth.measured_from; ++node) {
    for (size_t second = 0; call_.members[node].local && second < seconds; ++second) {
      if (!lasts(nodes_[node].present, second)) continue;
      // Whoever has asked for less is kept out of the figures of those who have not.
      if (const DataUse use = call_.members[node].data_use; use == DataUse::kNormal) {
        count_talkers(nodes_[node], second, totals);
        count_tiles(node, second, totals);
      } else if (use == DataUse::kSaver) {
        GroupResults own;
        count_talkers(nodes_[node], second, own);
        totals.saver_seconds += own.talker_seconds;
        totals.saver_seconds_seen += own.talker_seconds_seen;
      }
    }
  }
}

}  // namespace lanternhall::check
