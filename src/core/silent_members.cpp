#include "core/silent_members.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "core/tree/survey.h"

namespace lanternhall {
namespace {

constexpr Duration kRound = 40ms;
constexpr Duration kOverdueAfter = tree::kReportInterval + 100ms;
// If a member has not answered this many rounds of hails, the root asks for it down the tree.
constexpr Duration kAskAfter = 3 * kRound;
// At 20% loss each way, that many hails in a row go unanswered five times in a million.
constexpr Duration kSilentAfter = 12 * kRound;
// A root whose own link is failing finds everyone overdue, and must not add to its load.
constexpr size_t kHailsPerRound = 4;
// A list is repeated at the first interval while it is changing or asks for somebody, and otherwise
// at the second.
constexpr Duration kTellNewsEvery = 2 * kRound;
constexpr Duration kTellEvery = 250ms;
// A list that the parent does not repeat is out of date, and is checked.
constexpr Duration kBelievedFor = 8 * kTellEvery;

constexpr size_t kMostListed = kMaxMessageBytes / sizeof(MemberId) - 1;

enum class Kind : uint8_t {
  kHail,
  kHere,
  kList,   // the silent, kNobody, and those who are asked for
  kBelow,  // that member has answered up the tree
  kWhoIsSilent,
};

void send(Transport& transport, MemberId to, Kind kind, std::span<const MemberId> members = {}) {
  Message message(Channel::kPresence,
                  kind == Kind::kList ? Priority::kRoutine : Priority::kControl);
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
    follow_parent();
    answer_from_afar();
  }
  in_doubt_ = !std::ranges::all_of(overdue_, &Overdue::silent);
  std::erase_if(heard_afar_, [&](const auto& word) { return now - word.second > kBelievedFor; });
  // News goes more than once, in case it is lost.
  const bool news = !asked_for_.empty() || changed_at_ > told_at_ || now - changed_at_ < kTellEvery;
  const bool stands = !silent_.empty() || now - changed_at_ < kBelievedFor;
  if ((news || stands) && now - told_at_ >= (news ? kTellNewsEvery : kTellEvery)) tell_children();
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
  asked_for_.clear();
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
    one.silent = known || now - one.since >= kSilentAfter + round_trip;
    if (one.silent) {
      silent.push_back(member.id);
    } else if (now - one.since >= kAskAfter + round_trip) {
      asked_for_.push_back(member.id);
    }
  }
  overdue_ = std::move(overdue);
  hail_overdue();
  believe(std::move(silent));
}

// Overdue members take turns at being hailed, and those already found silent get only the turns
// that are left.
void SilentMembers::hail_overdue() {
  const Time now = context_.now;
  std::ranges::sort(overdue_, {}, [](const Overdue& one) {
    return std::tuple(one.silent, one.hailed_at, one.member);
  });
  for (Overdue& one : std::span(overdue_).first(std::min(overdue_.size(), kHailsPerRound))) {
    if (one.silent && now - one.hailed_at < tree::kReportInterval) return;
    one.hailed_at = now;
    send(transport_, one.member, Kind::kHail);
  }
}

// A parent with an empty list says nothing, so a list that it has stopped repeating may have ended.
void SilentMembers::follow_parent() {
  const Duration age = context_.now - confirmed_at_;
  if (age > kTellEvery) asked_for_.clear();
  if (silent_.empty() || age <= kBelievedFor) return;
  believe(still_unheard(silent_));
  if (context_.place.parent != kNobody) send(transport_, context_.place.parent, Kind::kWhoIsSilent);
}

std::vector<MemberId> SilentMembers::still_unheard(std::vector<MemberId> silent) const {
  std::erase_if(silent, [&](MemberId member) {
    const Contact* contact = transport_.find(member);
    return contact != nullptr && context_.now - contact->last_heard <= kBelievedFor + kRound;
  });
  return silent;
}

void SilentMembers::on_message(const Contact& from, Reader& body) {
  const Place& place = context_.place;
  const bool from_child = std::ranges::count(place.children, from.id) > 0;
  switch (body.fixed<Kind>()) {
    case Kind::kHail:
      if (body.ok()) send(transport_, from.id, Kind::kHere);
      return;
    case Kind::kHere:
      if (from.id == place.root) reached_at_ = context_.now;
      return;
    case Kind::kList:
      if (from.id == place.parent) on_list(body);
      return;
    case Kind::kBelow:
      if (const auto member = body.fixed<MemberId>(); body.ok() && from_child) pass_up(member);
      return;
    case Kind::kWhoIsSilent:
      if (from_child) tell(from.id);
      return;
  }
  body.fail();
}

// News is passed on at once, since the root has spaced it.
void SilentMembers::on_list(Reader& body) {
  std::vector<MemberId> listed;
  while (body.ok() && body.remaining() > 0) listed.push_back(body.fixed<MemberId>());
  if (!body.ok() || listed.size() > kMostListed) return body.fail();
  const auto gap = std::ranges::find(listed, kNobody);
  if (gap == listed.end()) return body.fail();
  std::vector<MemberId> silent(listed.begin(), gap);
  std::vector<MemberId> asked_for(gap + 1, listed.end());
  const MemberId self = transport_.self().id;
  if (std::erase(silent, self) + std::erase(asked_for, self) > 0) {
    missed_at_ = context_.now;
    answer_from_afar();
  }
  const bool news = silent != silent_ || !std::ranges::all_of(asked_for, [&](MemberId member) {
                      return std::ranges::count(asked_for_, member) > 0;
                    });
  asked_for_ = std::move(asked_for);
  believe(std::move(silent));
  if (news) tell_children();
}

// Hearing the root does not show that the root hears this peer. Only an answer to a hail does.
void SilentMembers::answer_from_afar() {
  const Time now = context_.now;
  const MemberId root = context_.place.root;
  const Duration pause = now - missed_at_ < kTellEvery ? kRound : kTellEvery;
  if (reached_at_ >= missed_at_ || root == kNobody || now - answered_at_ < pause) return;
  answered_at_ = now;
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
}

void SilentMembers::tell(MemberId child) {
  std::vector<MemberId> listed = silent_;
  listed.resize(std::min(listed.size(), kMostListed - 1));
  listed.push_back(kNobody);
  listed.insert(listed.end(), asked_for_.begin(), asked_for_.end());
  listed.resize(std::min(listed.size(), kMostListed));
  send(transport_, child, Kind::kList, listed);
}

void SilentMembers::tell_children() {
  told_at_ = context_.now;
  for (const MemberId child : context_.place.children) tell(child);
}

}  // namespace lanternhall
