#include "scenario/director/routine.h"

#include <fmt/format.h>

namespace lanternhall::scenario {
namespace {

constexpr double kKickShare = 0.1;
constexpr NodeId kModerator = 0;
constexpr Duration kBetweenLooksAtLobby = 1s;
constexpr double kTurnedAwayShare = 0.15;

}  // namespace

void Routine::schedule() {
  for (NodeId node = 0; node < plan_.founders(); ++node) {
    agenda_.at(plan_.arrival(node), [this] { someone_joins(Random(0)); });
  }
  const CallGroup& group = plan_.group();
  uint64_t stream = 0;
  for (const auto& [per_minute, happening] :
       {std::pair{group.chat_per_min, &Routine::someone_chats},
        {group.orders_per_min, &Routine::someone_orders},
        {group.joins_per_min, &Routine::someone_joins},
        {group.leaves_per_min, &Routine::someone_leaves},
        {group.crashes_per_min, &Routine::someone_crashes},
        {group.chairing_per_min, &Routine::someone_chairs}}) {
    repeat(per_minute, happening, plan_.random(Purpose::kChurn, stream++),
           plan_.scenario().measured_from());
  }
  if (group.chairing_per_min > 0) answer_lobby(plan_.random(Purpose::kChurn, stream));
}

void Routine::repeat(double per_minute, Happening happening, Random random, Time after) {
  if (per_minute <= 0) return;
  const Time when = after + exponential(random, mean_wait(per_minute));
  if (when >= plan_.scenario().end()) return;
  const Random draws(random.next());
  agenda_.at(when, [=, this] {
    (this->*happening)(draws);
    repeat(per_minute, happening, random, when);
  });
}

NodeId Routine::anyone(Random& draws) const {
  return cast_.pick_one(draws.next(), [this](NodeId node) { return cast_[node].is_active(); });
}

void Routine::chat(NodeId node) {
  if (node == kNoNode) return;
  cast_.submit(node, {.text = fmt::format("message {} from {}", cast_[node].last_request + 1,
                                          cast_.name(node))});
}

void Routine::someone_chats(Random draws) { chat(anyone(draws)); }

// With the moderator away, another member tries, and should be refused.
NodeId Routine::moderator(Random& draws) const {
  const NodeId substitute = anyone(draws);
  return cast_[kModerator].is_active() ? kModerator : substitute;
}

void Routine::someone_orders(Random draws) {
  const NodeId from = moderator(draws);
  const NodeId muted = cast_.pick_one(
      draws.next(), [this](NodeId node) { return cast_[node].is_active() && cast_[node].muted; });
  const NodeId other = cast_.pick_one(
      draws.next(), [&](NodeId node) { return cast_[node].is_active() && node != from; });
  const bool kick = draws.chance(kKickShare);
  const bool unmute = !kick && muted != kNoNode && draws.chance(0.5);
  const NodeId target = unmute ? muted : other;
  if (target == kNoNode) return;
  const RequestKind muting = unmute ? RequestKind::kUnmute : RequestKind::kMute;
  cast_.submit(from,
               {.kind = kick ? RequestKind::kKick : muting, .target = cast_[target].plan.name});
}

void Routine::someone_chairs(Random draws) {
  using enum RequestKind;
  const NodeId chair = moderator(draws);
  const NodeId guest = anyone(draws);
  if (guest == kNoNode) return;
  const std::string name(cast_.name(guest));
  const auto word = [&](const auto& words) {
    return std::string(words[draws.below(words.size())]);
  };
  const std::vector<std::pair<NodeId, Request>> choices{
      {guest, {.kind = kRaiseHand}},
      {guest, {.kind = kRaiseHand}},
      {guest, {.kind = kLowerHand}},
      {guest, {.kind = kPost, .text = fmt::format("post {}", cast_[guest].last_request + 1)}},
      {guest, {.kind = kRecording, .target = word(kSwitchWords)}},
      {chair, {.kind = kLowerHand, .target = name}},
      {chair, {.kind = kMuteMicrophone, .target = name}},
      {chair, {.kind = kMuteAll}},
      {chair,
       {.kind = draws.chance(0.5) ? kWhoMayChat : kWhoMayShare, .target = word(kWhoMayWords)}},
      {chair, {.kind = kDoor, .target = word(kDoorWords)}},
      {chair, {.kind = kDoor, .target = "lobby"}}};
  const auto& [from, request] = choices[draws.below(choices.size())];
  cast_.submit(from, request);
}

// It goes on past the measured time, so that nobody is left there for good.
void Routine::answer_lobby(Random draws) {
  for (NodeId node = 0; node < cast_.size(); ++node) {
    if (!cast_[node].is_active() || !cast_[node].waits) continue;
    const NodeId chair = moderator(draws);
    const RequestKind answer =
        draws.chance(kTurnedAwayShare) ? RequestKind::kTurnAway : RequestKind::kAdmit;
    if (chair != kNoNode && cast_[chair].unanswered < cast_.size())
      cast_.submit(chair, {.kind = answer, .target = cast_[node].plan.name});
  }
  agenda_.after(kBetweenLooksAtLobby, [=, this] { answer_lobby(draws); });
}

void Routine::someone_joins(Random /*draws*/) {
  cast_.start(cast_.add(plan_.draw_member(cast_.size())));
}

void Routine::someone_leaves(Random draws) {
  if (const NodeId node = anyone(draws); node != kNoNode) cast_.leave(node);
}

void Routine::someone_crashes(Random draws) {
  if (const NodeId node = anyone(draws); node != kNoNode) cast_.kill(node);
}

}  // namespace lanternhall::scenario
