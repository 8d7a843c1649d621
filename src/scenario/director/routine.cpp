#include "scenario/director/routine.h"

#include <fmt/format.h>

namespace lanternhall::scenario {
namespace {

constexpr double kKickShare = 0.1;
constexpr Seat kModerator = 0;
constexpr Duration kBetweenLooksAtLobby = 1s;
constexpr double kTurnedAwayShare = 0.15;

}  // namespace

void Routine::schedule() {
  for (Seat seat = 0; seat < plan_.founders(); ++seat) {
    agenda_.at(plan_.arrival(seat), [this] { someone_joins(Random(0)); });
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

Seat Routine::anyone(Random& draws) const {
  return cast_.pick_one(draws.next(), [this](Seat seat) { return cast_[seat].is_active(); });
}

void Routine::chat(Seat seat) {
  if (seat == kNoSeat) return;
  cast_.submit(seat, {.text = fmt::format("message {} from {}", cast_[seat].last_request + 1,
                                          cast_.name(seat))});
}

void Routine::someone_chats(Random draws) { chat(anyone(draws)); }

// With the moderator away, another member tries, and should be refused.
Seat Routine::moderator(Random& draws) const {
  const Seat stand_in = anyone(draws);
  return cast_[kModerator].is_active() ? kModerator : stand_in;
}

void Routine::someone_orders(Random draws) {
  const Seat from = moderator(draws);
  const Seat muted = cast_.pick_one(
      draws.next(), [this](Seat seat) { return cast_[seat].is_active() && cast_[seat].muted; });
  const Seat other = cast_.pick_one(
      draws.next(), [&](Seat seat) { return cast_[seat].is_active() && seat != from; });
  const bool kick = draws.chance(kKickShare);
  const bool unmute = !kick && muted != kNoSeat && draws.chance(0.5);
  const Seat target = unmute ? muted : other;
  if (target == kNoSeat) return;
  const RequestKind muting = unmute ? RequestKind::kUnmute : RequestKind::kMute;
  cast_.submit(from,
               {.kind = kick ? RequestKind::kKick : muting, .target = cast_[target].plan.name});
}

void Routine::someone_chairs(Random draws) {
  using enum RequestKind;
  const Seat chair = moderator(draws);
  const Seat guest = anyone(draws);
  if (guest == kNoSeat) return;
  const std::string name(cast_.name(guest));
  const auto word = [&](const auto& words) {
    return std::string(words[draws.below(words.size())]);
  };
  const std::vector<std::pair<Seat, Request>> choices{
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
  for (Seat seat = 0; seat < cast_.size(); ++seat) {
    if (!cast_[seat].is_active() || !cast_[seat].waits) continue;
    const Seat chair = moderator(draws);
    const RequestKind answer =
        draws.chance(kTurnedAwayShare) ? RequestKind::kTurnAway : RequestKind::kAdmit;
    if (chair != kNoSeat && cast_[chair].unanswered < cast_.size())
      cast_.submit(chair, {.kind = answer, .target = cast_[seat].plan.name});
  }
  agenda_.after(kBetweenLooksAtLobby, [=, this] { answer_lobby(draws); });
}

void Routine::someone_joins(Random /*draws*/) {
  cast_.start(cast_.add(plan_.draw_member(cast_.size())));
}

void Routine::someone_leaves(Random draws) {
  if (const Seat seat = anyone(draws); seat != kNoSeat) cast_.leave(seat);
}

void Routine::someone_crashes(Random draws) {
  if (const Seat seat = anyone(draws); seat != kNoSeat) cast_.kill(seat);
}

}  // namespace lanternhall::scenario
