#include "core/log/replica/known_host.h"

namespace lanternhall::control {
namespace {

constexpr Duration kWordSpacing = 100ms;

}  // namespace

void KnownHost::on_begun(MemberId member, uint32_t run, Term term) {
  if (term <= term_) return;
  id_ = member;
  run_ = run;
  term_ = term;
  // The next host may be in the larger part, and then the split is as old as it was.
  if (minority_since_ != kNever) {
    current_at_ = std::min(current_at(), minority_since_);
    able_at_ = std::min(able_at_, minority_since_);
    ahead_.clear();
  }
  minority_since_ = kNever;
  revision_.raise();
}

Time KnownHost::current_at() const {
  Time current = current_at_;
  for (const Word& word : ahead_) {
    if (word.commit <= ledger_.applied()) current = std::max(current, word.at);
  }
  return current;
}

void KnownHost::on_able(Time at, MemberId its_root, Position commit) {
  current_at_ = std::max(current_at(), commit <= ledger_.applied() ? at : kLongAgo);
  const Time useless = std::max(current_at_, context_.now - kHostIsGoneAfter);
  std::erase_if(ahead_, [&](const Word& word) { return word.at <= useless; });
  if (at > useless && (ahead_.empty() || at >= ahead_.back().at + kWordSpacing)) {
    ahead_.push_back({at, commit});
  }
  if (at < able_at_) return;
  able_at_ = at;
  root_ = its_root;
}

void KnownHost::on_succession(const MemberList& voters) {
  if (voters == succession_) return;
  succession_ = voters;
  revision_.raise();
}

void KnownHost::begin_hosting(const RunId& self, Term term) {
  is_self_ = true;
  on_begun(self, term);
  context_.driver.trace({.kind = TraceKind::kHostBegan, .term = term_});
}

void KnownHost::end_hosting() {
  if (!std::exchange(is_self_, false)) return;
  context_.driver.trace({.kind = TraceKind::kHostEnded, .term = term_});
  revision_.raise();
}

}  // namespace lanternhall::control
