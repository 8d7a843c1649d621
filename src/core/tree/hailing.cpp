#include "core/tree/hailing.h"

#include <algorithm>
#include <utility>

namespace lanternhall::tree {
namespace {

constexpr ptrdiff_t kHailsInARound = 6;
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

// Everyone is called twice in a row, in case of loss.
bool Hailing::rests(const Surroundings& around, MemberId member) const {
  const Hailed* hailed = find(member);
  return hailed != nullptr && hailed->times >= 2 &&
         around.now() - hailed->last_at < (silent(around, member) ? kSilentRest : kRest);
}

Time Hailing::hail(Surroundings& around, const Hail& hail, std::span<const Candidate> ranked,
                   bool desperate) {
  const Time now = around.now();
  if (now < next_round_) return next_round_;
  std::erase_if(hailed_, [&](const Hailed& old) { return !around.transport.find(old.member); });
  // A relayed feed spends a third member's uplink, but is better than none.
  const Path worst_path = desperate ? Path::kRelayed : Path::kDirect;
  std::vector<MemberId> due;
  for (const Candidate& candidate : ranked) {
    if (around.path_to(candidate.id) >= worst_path && !rests(around, candidate.id)) {
      due.push_back(candidate.id);
    }
  }
  // The best are due again by the next round, so the others need turns of their own.
  const auto others = due.begin() + std::min(std::ssize(due), kHailsInARound);
  std::ranges::stable_sort(others, due.end(), {}, [&](MemberId member) {
    const Hailed* hailed = find(member);
    return hailed != nullptr ? hailed->last_at : kLongAgo;
  });
  due.resize(std::min(std::ssize(due), desperate ? 2 * kHailsInARound : kHailsInARound));
  for (const MemberId member : due) {
    Hailed* hailed = find(member);
    if (hailed == nullptr) hailed = &hailed_.emplace_back(Hailed{member, now, kLongAgo});
    ++hailed->times;
    hailed->last_at = now;
    around.send(member, hail);
  }
  const Duration pause = std::min(kRoundStep + kRoundStep * (rounds_++ / 2), kLongestRound);
  return next_round_ = now + around.context.random.jittered(pause);
}

void Hailing::on(MemberId from, const HailReply& reply) {
  if (Hailed* hailed = find(from)) hailed->reply = reply;
}

void Hailing::spend(MemberId member, Time now) {
  Hailed* hailed = find(member);
  if (hailed == nullptr) return;
  hailed->reply = {};
  hailed->asked_at = now;
}

std::optional<Candidate> Hailing::offer_from(MemberId member) const {
  const Hailed* hailed = find(member);
  if (hailed == nullptr || !hailed->reply.ahead) return std::nullopt;
  return Candidate{member, hailed->reply.has_room};
}

// A full member may yet make room. Taking turns keeps the best placed from being asked for ever.
std::pair<bool, Time> Hailing::turn_of(MemberId member) const {
  const Hailed& hailed = *find(member);
  return {!hailed.reply.has_audio_room, hailed.asked_at};
}

bool Hailing::silent(const Surroundings& around, MemberId member) const {
  const Hailed* hailed = find(member);
  const Contact* contact = around.transport.find(member);
  return hailed != nullptr && contact != nullptr && contact->last_heard < hailed->first_at &&
         around.now() - hailed->first_at > contact->round_trip + kReplyMargin;
}

}  // namespace lanternhall::tree
