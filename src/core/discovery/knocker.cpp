#include "core/discovery/knocker.h"

#include <utility>

namespace lanternhall::discovery {
namespace {

constexpr Duration kSoonestKnock = 150ms;
// A full lobby's knocks and answers then leave a third of a server's letters to returning members.
constexpr Duration kSlowestKnock = 2500ms;
constexpr int kMostDoublings = 5;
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
  listed_.push_back(envelope);
}

// Any of them may have died since it was listed.
void Knocker::on_reply(bool seeking) {
  if (listed_.empty()) return;
  inside_ = std::exchange(listed_, {});
  if (!seeking || !is_outside() || context_.now < next_knock_) return;
  letters_.knock(inside_[context_.random.below(inside_.size())]);
  next_knock_ = context_.now + std::min(kSoonestKnock * (1 << unanswered_), kSlowestKnock);
  unanswered_ = std::min(unanswered_ + 1, kMostDoublings);
}

void Knocker::on_answer(const LetterBody& letter) {
  const bool must_wait = letter.kind == LetterBody::Kind::kMustWait;
  if (!must_wait && letter.kind != LetterBody::Kind::kOffer) return;
  if (std::exchange(unanswered_, 0) > 0 || !must_wait)
    next_knock_ = context_.now + (must_wait ? kSlowestKnock : kSoonestKnock);
}

void Knocker::on_left() {
  if (!is_outside()) return;
  for (const Letters::Envelope& member : inside_) letters_.say_goodbye(member);
}

}  // namespace lanternhall::discovery
