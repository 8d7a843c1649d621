#include "ways.h"

namespace lanternhall::phases {
namespace {

constexpr Duration kUsualJitter = 8ms;
constexpr Duration kPause = 4 * check::kAudioInterval;
constexpr Duration kPauseInVideo = 150ms;
constexpr Duration kLately = 300ms;
constexpr size_t kPacketsKept = 200;

}  // namespace

Ways::Member& Ways::member(NodeId node) {
  if (node >= members_.size()) members_.resize(node + 1);
  return members_[node];
}

void Ways::on_capture(Time now, const check::Stamp& stamp) {
  if (stamp.kind != MediaKind::kAudio) return;
  if (std::exchange(talker_, stamp.speaker) != talker_) floor_passed_at_ = now;
  captured_[stamp.number] = now;
}

void Ways::on_trace(Time now, NodeId node, const Trace& step) {
  Member& one = member(node);
  const bool claims = step.kind == TraceKind::kAttemptRenewed;
  if (step.kind == TraceKind::kRootBegan || step.kind == TraceKind::kRootEnded) {
    one.is_root = step.kind == TraceKind::kRootBegan;
  } else if (step.kind == TraceKind::kSwapped) {
    one.swapped_at = now;
    one.asks = 0;
  } else if (step.kind == TraceKind::kAttemptAborted) {
    if (AbortReason(step.detail) == AbortReason::kParentRecovered) one.asks = 0;
  } else if ((claims || step.kind == TraceKind::kAttemptBegan) &&
             AttemptKind(step.detail) == AttemptKind::kRepair && one.asks++ == 0) {
    one.claimed = claims;
  }
}

void Ways::on_send(Time now, const scenario::Passage& passage) {
  const NodeId from = passage.route.sender;
  const NodeId to = passage.route.receiver;
  if (std::max(from, to) >= call_.cast().size() || passage.arrivals.empty()) return;
  const Duration trip = passage.arrivals.front() - now;
  Duration& least = least_trips_.try_emplace({from, to}, trip).first->second;
  least = std::min(least, trip);
  Member& sender = member(from);
  if (trip - least > sender.queue || now - sender.queued_at > kLately) {
    sender.queue = trip - least;
    sender.queued_at = now;
  }
}

bool Ways::on_audio(Time now, Member& listener, const check::Stamp& stamp) {
  listener.sound[stamp.number] = now;
  if (listener.sound.size() > kPacketsKept) listener.sound.erase(listener.sound.begin());
  if (stamp.number != listener.sound.rbegin()->first) return false;
  if (now - std::exchange(listener.sound_at, now) > kPause) listener.resumed_at = now;
  listener.sound_age = now - stamp.captured;
  return listener.sound_age <= check::kOnTime;
}

bool Ways::on_deliver(Time now, NodeId node, const check::Stamp& stamp) {
  Member& listener = member(node);
  if (stamp.kind == MediaKind::kAudio) return stamp.floor == 0 && on_audio(now, listener, stamp);
  if (stamp.floor == 0) {
    listener.video_at = now;
    listener.video_age = now - stamp.captured;
  }
  std::vector<check::Picture> pictures;
  listener.video[{stamp.speaker, stamp.layer}].add_video(now, stamp, 0, pictures);
  for (const check::Picture& picture : pictures) {
    if (picture.floor != 0 || picture.number <= listener.newest_picture) continue;
    listener.newest_picture = picture.number;
    listener.picture_at = now;
  }
  return !pictures.empty() && listener.picture_at == now;
}

std::vector<NodeId> Ways::way_up(NodeId node) const {
  std::vector<NodeId> way;
  for (; is_up(node) && way.size() < call_.cast().size(); node = call_.observer().parent_of(node))
    way.push_back(node);
  return way;
}

Duration Ways::least_trip(NodeId from, NodeId to) const {
  const auto known = least_trips_.find({from, to});
  return known != least_trips_.end() ? known->second + kUsualJitter : Duration{};
}

std::string Ways::why_rootless(NodeId top) {
  if (!is_up(call_.observer().root())) return "no root yet";
  const Member& orphan = member(top);
  if (orphan.asks == 0) return "orphan has not noticed";
  if (!orphan.claimed) return "orphan had no standby";
  return orphan.asks == 1 ? "claim on its way" : "standby failed";
}

// What is not in the modem is in the sender's pacer, in either processor, or lost and resent.
std::string Ways::place_of_wait(NodeId sender, bool uploads, Duration wait) {
  const char* role = uploads ? "talker" : member(sender).is_root ? "root" : "relay";
  return role + std::string(2 * member(sender).queue > wait ? "'s modem" : "'s hop");
}

// The hop that has added the most to the newest packet's age.
std::string Ways::why_late(std::span<const NodeId> way) {
  const uint32_t number = member(way.front()).sound.rbegin()->first;
  Time left_at = captured_[number];
  NodeId sender = talker_;
  Duration path{};
  Duration longest = Duration::min();
  std::string place;
  for (size_t i = way.size(); i-- > 0;) {
    const NodeId receiver = way[i];
    const Duration trip = least_trip(sender, receiver);
    const auto& sound = member(receiver).sound;
    const Time came_at = sound.contains(number) ? sound.at(number) : left_at + trip;
    if (const Duration wait = came_at - left_at - trip; wait > longest) {
      longest = wait;
      place = place_of_wait(sender, receiver == way.back(), wait);
    }
    path += trip;
    left_at = came_at;
    sender = receiver;
  }
  return "late: " + (path > check::kOnTime - kPause ? "path too long" : place);
}

std::string Ways::why_no_sound(Time now, NodeId node) {
  const std::vector<NodeId> way = way_up(node);
  if (!member(way.back()).is_root) return why_rootless(way.back());
  const auto lacks = [&](NodeId one, Duration time) { return now - member(one).sound_at >= time; };
  if (!lacks(node, kPause) && member(node).sound_age > check::kOnTime) return why_late(way);
  for (size_t i = way.size(); i-- > 0;) {
    if (way[i] == talker_ || !lacks(way[i], kPause / 2)) continue;
    if (i + 1 == way.size())
      return now - floor_passed_at_ < kLately ? "new talker" : "root lacks the talker";
    const NodeId parent = way[i + 1];
    const Time due = std::max(member(parent).resumed_at, member(way[i]).swapped_at) +
                     least_trip(parent, way[i]) + kPause / 2;
    return now < due ? "first packet's trip" : "lost: " + place_of_wait(parent, false, kLately);
  }
  return "first packet's trip";
}

// By the highest member on the way who has none either.
std::string Ways::why_no_picture(Time now, NodeId node) {
  const std::vector<NodeId> way = way_up(node);
  if (!member(way.back()).is_root) return why_rootless(way.back());
  for (size_t i = way.size(); i-- > 0;) {
    const NodeId one = way[i];
    const Member& viewer = member(one);
    if (one == talker_ || now - viewer.picture_at < kPauseInVideo) continue;
    const std::string where = one == way.back() ? " at the root" : " below";
    if (now - viewer.video_at >= kPauseInVideo) return "no video" + where;
    return (viewer.video_age > check::kOnTime ? "late video" : "no keyframe") + where;
  }
  return "first frame's trip";
}

}  // namespace lanternhall::phases
