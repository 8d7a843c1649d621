#include "core/discovery/knocker.h"

#include <algorithm>
#include <utility>

namespace lanternhall::discovery {
namespace {

constexpr Duration kSoonestKnock = 150ms;
constexpr Duration kBetweenKnocks = 1s;
constexpr Duration kBetweenOffers = 800ms;
constexpr int kMostDoublings = 5;
constexpr size_t kKnocksRemembered = 32;
// Longer than a seeker ever waits between two requests.
constexpr Duration kClosedFor = 5s;

}  // namespace

bool Knocker::is_outside() const {
  const GuestTable& guests = directory_.guests();
  return guests.reception != Reception::kInside &&
         (guests.has_waited || context_.now - found_closed_at_ < kClosedFor);
}

// The first reply comes before this peer is listed, so nobody with the bare link need ever see it.
void Knocker::on_listed(const Letters::Envelope& envelope, const LetterBody& sealed_identity) {
  if (!sealed_identity.is_inside || letters_.is_kicked(sealed_identity.key)) return;
  if (!context_.config.invite_code && !letters_.holds_own_code(sealed_identity))
    found_closed_at_ = context_.now;
  listed_.push_back({envelope, sealed_identity.boot});
}

int Knocker::vain_knocks_at(const Listed& member) const {
  return static_cast<int>(std::ranges::count(unanswered_, member.run));
}

void Knocker::on_reply() {
  empty_since_ = listed_.empty() ? std::min(empty_since_, context_.now) : kNever;
  if (listed_.empty()) return;
  inside_ = std::exchange(listed_, {});
  inside_as_of_ = context_.now;
}

// Any of them may have died since it was listed, so one that has not been tried is tried at once.
void Knocker::knock_if_due() {
  if (context_.now - inside_as_of_ >= rendezvous::kSeekerLifetime || !is_outside()) return;
  const Listed* next = &inside_[context_.random.below(inside_.size())];
  for (const Listed& member : inside_) {
    if (vain_knocks_at(member) < vain_knocks_at(*next)) next = &member;
  }
  // After a short outage, the quick retries of a crowd would leave the server no room for the
  // answers.
  const Duration retry = std::max(
      kSoonestKnock * (1 << std::min(vain_knocks_at(*next), kMostDoublings)), crowding() / 2);
  if (context_.now - knocked_at_ < (unanswered_.empty() ? rest_ : std::min(retry, turn_))) return;
  // If an offer has led to no link, all members are knocked at, since a port hunt needs several
  // cards from the same member.
  const bool hunts = unanswered_.empty() && rest_ == kBetweenOffers;
  for (const Listed& member : inside_) {
    if (hunts || &member == next) letters_.knock(member.envelope);
  }
  knocked_at_ = context_.now;
  if (unanswered_.size() == kKnocksRemembered) unanswered_.erase(unanswered_.begin());
  unanswered_.push_back(next->run);
}

void Knocker::on_answer(const LetterBody& letter) {
  const bool must_wait = letter.kind == LetterBody::Kind::kMustWait;
  if (!must_wait && letter.kind != LetterBody::Kind::kOffer) return;
  if (must_wait) turn_ = std::clamp(letter.turn, 2 * kSoonestKnock, kSlowestKnock);
  rest_ = must_wait ? std::max(turn_, kBetweenKnocks) : kBetweenOffers;
  unanswered_.clear();
  // An offer says that the wait is over, but not since when.
  if (must_wait) answered_at_ = context_.now;
}

// An answer is recent until the next knock is due, which in a crowded lobby is seconds later.
Time Knocker::informed_at() const { return answered_at_ + crowding(); }

Duration Knocker::crowding() const { return std::max(rest_ - kBetweenKnocks, Duration{}); }

// A server that has just restarted lists nobody either.
bool Knocker::have_all_gone() const {
  return !inside_.empty() && empty_since_ <= context_.now - 2 * rendezvous::kSeekerLifetime;
}

void Knocker::on_left() {
  if (!is_outside()) return;
  for (const Listed& member : inside_) letters_.say_goodbye(member.envelope);
}

}  // namespace lanternhall::discovery
