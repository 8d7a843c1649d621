#include "core/silent_members.h"

#include <algorithm>
#include <utility>

#include "core/tree/survey.h"

namespace lanternhall {
namespace {

constexpr Duration kRound = 40ms;
constexpr Duration kOverdueAfter = tree::kReportInterval + 100ms;
// At 20% loss each way, that many in a row go unanswered once in 10,000 times.
constexpr int kHails = 9;
// A root whose own link is failing finds everyone overdue, and must not add to its load.
constexpr size_t kHailsPerRound = 4;
constexpr Duration kTellEvery = 250ms;
// A list that the parent does not repeat is out of date, and is checked.
constexpr Duration kBelievedFor = 8 * kTellEvery;

enum class Kind : uint8_t { kHail, kHere, kSilent, kBelow };

void send(Transport& transport, MemberId to, Kind kind, std::span<const MemberId> members = {}) {
  Message message(Channel::kPresence,
                  kind == Kind::kSilent ? Priority::kRoutine : Priority::kControl);
  message.fixed(kind);
  for (const MemberId member : members) message.fixed(member);
  transport.send(to, message);
}

}  // namespace

void SilentMembers::run(const Roster& roster) {
  const Time now = context_.now;
  next_round_ = now + kRound;
  const Place& place = context_.place;
  const Time heard = last_heard();
  const bool alone = now - heard >= kOverdueAfter;
  if (alone && !alone_) silent_before_alone_ = silent_;
  // The fault may have been this peer's own, so it drops what it concluded meanwhile.
  if (std::exchange(alone_, alone) && !alone) {
    watching_since_ = kNever;
    believe(still_unheard(std::exchange(silent_before_alone_, {})));
  }
  if (place.is_root || alone) {
    watching_since_ = std::min(watching_since_, place.is_root ? now : heard);
    judge(roster);
  } else {
    watching_since_ = kNever;
    overdue_.clear();
    if (place.root != kNobody) former_root_ = place.root;
    if (now - confirmed_at_ > kBelievedFor) believe(still_unheard(silent_));
    answer_from_afar();
  }
  std::erase_if(heard_afar_, [&](const auto& word) { return now - word.second > kBelievedFor; });
  const bool news = !silent_.empty() || now - changed_at_ < kBelievedFor;
  if (news && now - told_at_ >= kTellEvery) tell_children();
}

// Exact only if it is long ago.
Time SilentMembers::last_heard() const {
  Time heard = kLongAgo;
  for (const Contact& contact : transport_.contacts()) {
    heard = std::max(heard, contact.last_heard);
    if (context_.now - heard < kOverdueAfter) break;
  }
  return heard;
}

void SilentMembers::judge(const Roster& roster) {
  const Time now = context_.now;
  hails_left_ = kHailsPerRound;
  std::vector<Overdue> overdue;
  std::vector<MemberId> silent;
  for (const Member& member : roster.members()) {
    if (member.id == transport_.self().id) continue;
    const Contact* contact = transport_.find(member.id);
    Time heard = contact != nullptr ? contact->last_heard : kLongAgo;
    if (const auto word = heard_afar_.find(member.id); word != heard_afar_.end())
      heard = std::max(heard, word->second);
    // The others had no reason to write to this peer before it was the root.
    const bool known = heard < watching_since_ && std::ranges::count(silent_, member.id) > 0;
    const Time expected =
        known || member.id == former_root_ ? heard : std::max(heard, watching_since_);
    if (now - expected < kOverdueAfter) continue;
    const auto before = std::ranges::find(overdue_, member.id, &Overdue::member);
    const bool goes_on = before != overdue_.end() && before->since > heard;
    Overdue& one = overdue.emplace_back(goes_on ? *before : Overdue{member.id, now});
    const Duration round_trip = contact != nullptr ? contact->round_trip : Duration{};
    const bool unanswered = one.hails >= kHails && now - one.since >= kHails * kRound + round_trip;
    if (known || unanswered) silent.push_back(member.id);
    hail(one, known || unanswered);
  }
  overdue_ = std::move(overdue);
  believe(std::move(silent));
}

// Only a word from it shows that a member is back, so each is asked for one.
std::vector<MemberId> SilentMembers::still_unheard(std::vector<MemberId> silent) {
  std::erase_if(silent, [&](MemberId member) {
    const Contact* contact = transport_.find(member);
    return contact != nullptr && context_.now - contact->last_heard <= kBelievedFor + kRound;
  });
  for (const MemberId member : silent) send(transport_, member, Kind::kHail);
  return silent;
}

void SilentMembers::hail(Overdue& overdue, bool silent) {
  const bool rests = silent && context_.now - overdue.hailed_at < tree::kReportInterval;
  if (rests || hails_left_ == 0) return;
  --hails_left_;
  ++overdue.hails;
  overdue.hailed_at = context_.now;
  send(transport_, overdue.member, Kind::kHail);
}

void SilentMembers::on_message(const Contact& from, Reader& body) {
  const auto kind = body.fixed<Kind>();
  if (!body.ok() || kind > Kind::kBelow) return body.fail();
  if (kind == Kind::kHail) send(transport_, from.id, Kind::kHere);
  if (kind == Kind::kBelow) {
    const auto member = body.fixed<MemberId>();
    if (body.ok() && std::ranges::count(context_.place.children, from.id) > 0) pass_up(member);
  }
  if (kind != Kind::kSilent || from.id != context_.place.parent) return;
  std::vector<MemberId> silent;
  while (body.ok() && body.remaining() > 0) silent.push_back(body.fixed<MemberId>());
  if (!body.ok() || silent.size() > kMaxMembers) return body.fail();
  if (std::erase(silent, transport_.self().id) > 0) blamed_ = true;
  believe(std::move(silent));
}

// The root hails the silent every second, so one that hears none of that has no path to it. Its own
// hail finds out when there is one again.
void SilentMembers::answer_from_afar() {
  const MemberId root = context_.place.root;
  const Contact* contact = transport_.find(root);
  if (contact != nullptr && context_.now - contact->last_heard <= kBelievedFor) blamed_ = false;
  if (!blamed_ || root == kNobody || context_.now - answered_at_ < kTellEvery) return;
  answered_at_ = context_.now;
  pass_up(transport_.self().id);
  send(transport_, root, Kind::kHail);
}

void SilentMembers::pass_up(MemberId member) {
  const Place& place = context_.place;
  if (place.is_root) {
    if (heard_afar_.contains(member) || heard_afar_.size() < kMaxMembers)
      heard_afar_[member] = context_.now;
  } else if (place.parent != kNobody) {
    send(transport_, place.parent, Kind::kBelow, {&member, 1});
  }
}

void SilentMembers::believe(std::vector<MemberId> silent) {
  confirmed_at_ = context_.now;
  if (silent == silent_) return;
  silent_ = std::move(silent);
  ++revision_;
  changed_at_ = context_.now;
  told_at_ = kLongAgo;
}

void SilentMembers::tell_children() {
  told_at_ = context_.now;
  for (const MemberId child : context_.place.children)
    send(transport_, child, Kind::kSilent, silent_);
}

}  // namespace lanternhall
