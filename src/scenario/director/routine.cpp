#include "scenario/director/routine.h"

#include <fmt/format.h>

namespace lanternhall::scenario {
namespace {

constexpr double kKickShare = 0.1;
constexpr Seat kModerator = 0;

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
        {group.crashes_per_min, &Routine::someone_crashes}}) {
    repeat(per_minute, happening, plan_.random(Purpose::kChurn, stream++),
           plan_.scenario().measured_from());
  }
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
void Routine::someone_orders(Random draws) {
  const Seat stand_in = anyone(draws);
  const Seat from = cast_[kModerator].is_active() ? kModerator : stand_in;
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
