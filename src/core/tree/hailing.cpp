#include "core/tree/hailing.h"

#include <algorithm>
#include <utility>

namespace lanternhall::tree {
namespace {

constexpr size_t kHailsInARound = 6;
constexpr Duration kRoundStep = 40ms;
constexpr Duration kLongestRound = 600ms;
constexpr Duration kReplyMargin = 70ms;
// Those with nothing to offer give up their turn for this long, so that hails go down the list.
constexpr Duration kRest = 300ms;
constexpr Duration kSilentRest = 1500ms;

}  // namespace

const Hailing::Hailed* Hailing::find(MemberId member) const {
  const auto found = std::ranges::find(hailed_, member, &Hailed::member);
  return found == hailed_.end() ? nullptr : &*found;
}

Hailing::Hailed* Hailing::find(MemberId member) {
  return const_cast<Hailed*>(std::as_const(*this).find(member));
}

Time Hailing::hail(Surroundings& around, const Position& position,
                   std::span<const Candidate> ranked, Path worst_path) {
  const Time now = around.now();
  if (now < next_round_) return next_round_;
  std::erase_if(hailed_, [&](const Hailed& old) { return !around.transport.find(old.member); });
  size_t sent = 0;
  for (const Candidate& candidate : ranked) {
    if (around.path_to(candidate.id) < worst_path) continue;
    Hailed* hailed = find(candidate.id);
    if (hailed == nullptr) hailed = &hailed_.emplace_back(Hailed{candidate.id, now, kLongAgo});
    // Everyone is called twice in a row, in case of loss.
    const Duration rest = silent(around, candidate.id) ? kSilentRest : kRest;
    if (hailed->times >= 2 && now - hailed->last_at < rest) continue;
    ++hailed->times;
    hailed->last_at = now;
    around.send(candidate.id, Hail{position});
    if (++sent == kHailsInARound) break;
  }
  const Duration pause = std::min(kRoundStep + kRoundStep * (rounds_++ / 2), kLongestRound);
  return next_round_ = now + around.context.random.jittered(pause);
}

void Hailing::on(MemberId from, const HailReply& reply) {
  if (Hailed* hailed = find(from)) hailed->reply = reply;
}

void Hailing::spend(MemberId member) { on(member, {}); }

std::optional<Candidate> Hailing::offer_from(MemberId member) const {
  const Hailed* hailed = find(member);
  if (hailed == nullptr || !hailed->reply.ahead) return std::nullopt;
  return Candidate{member, hailed->reply.has_room};
}

bool Hailing::silent(const Surroundings& around, MemberId member) const {
  const Hailed* hailed = find(member);
  const Contact* contact = around.transport.find(member);
  return hailed != nullptr && contact != nullptr && contact->last_heard < hailed->first_at &&
         around.now() - hailed->first_at > contact->round_trip + kReplyMargin;
}

}  // namespace lanternhall::tree
