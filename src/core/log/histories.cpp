#include "core/log/histories.h"

#include <utility>

namespace lanternhall::control {
namespace {

constexpr Duration kAskAgainAfter = 250ms;
constexpr Duration kGreetStrangersEvery = 2s;
// A rendezvous that has just come back lists nobody until the call's anchors have called again.
constexpr Duration kListCompleteAfter = 4s;
constexpr int kRandomBitsInId = 20;

}  // namespace

void Histories::trace_following() const {
  replica_.context.driver.trace(
      {.kind = TraceKind::kHistoryFollowed, .detail = replica_.store.lineage().id()});
}

Ancestry Histories::own_ancestry() const {
  return {.lineage = replica_.store.lineage(), .log = replica_.store.end()};
}

void Histories::ask(MemberId member) {
  Ancestry question = own_ancestry();
  question.wants_reply = true;
  replica_.send(member, question);
}

void Histories::on_stranger(MemberId member) {
  const Time now = replica_.now();
  std::erase_if(asked_at_, [&](const auto& asked) { return now - asked.second >= kAskAgainAfter; });
  if (asked_at_.try_emplace(member, now).second) ask(member);
}

Histories::Outcome Histories::on_ancestry(MemberId from, const Ancestry& theirs) {
  Store& store = replica_.store;
  const Lineage own = store.lineage();
  const bool fits = own.fits(theirs.lineage, store.end());
  const bool they_fit = theirs.lineage.fits(own, theirs.log);
  Outcome outcome = Outcome::kCarryOn;
  if (own.id() == theirs.lineage.id()) {
    if (theirs.stops) return Outcome::kMustStop;
  } else if (!fits && !they_fit && own.gives_way_to(theirs.lineage)) {
    // The rest of this history may have no path to the other.
    Ancestry notice = own_ancestry();
    notice.stops = true;
    for (const Contact& contact : replica_.transport.contacts()) {
      replica_.send_urgently(contact.id, notice);
    }
    return Outcome::kMustStop;
  } else if (fits && (!they_fit || own.id() < theirs.lineage.id()) && !theirs.stops &&
             !replica_.hears_leader()) {
    store.set_lineage(theirs.lineage);
    answers_.clear();
    trace_following();
    outcome = Outcome::kFollowed;
  }
  if (calling_roll_ && theirs.lineage.id() == own.id()) {
    answers_[from] = {theirs.log, replica_.now()};
  }
  if (theirs.wants_reply) replica_.send(from, own_ancestry());
  return outcome;
}

void Histories::poll(bool leading, bool would_begin, Alarm& alarm) {
  const Time now = replica_.now();
  if (std::exchange(calling_roll_, would_begin) != would_begin) {
    answers_.clear();
    next_round_ = now;
    listed_since_ = kNever;
    roll_complete_ = false;
    why_waiting_ = {};
  }
  if (!leading && !would_begin) return;
  if (now >= next_round_) {
    next_round_ = now + (leading ? kGreetStrangersEvery : kAskAgainAfter);
    for (const Contact& contact : replica_.transport.contacts()) {
      if (contact.path == Path::kNone) continue;
      if (!leading || !replica_.ledger.present({contact.id, contact.boot})) ask(contact.id);
    }
    if (would_begin) call_roll();
  }
  alarm.no_later_than(next_round_);
}

void Histories::call_roll() {
  const Time now = replica_.now();
  const std::optional<std::vector<MemberId>> listed = replica_.transport.listed_members();
  // A newer log may have been in the memory of a run that has since died.
  std::erase_if(answers_, [&](const auto& answer) {
    return answer.second.log > replica_.store.end() &&
           now - answer.second.heard > kListCompleteAfter;
  });
  listed_since_ = listed ? std::min(listed_since_, now) : kNever;
  if (!listed) {
    why_waiting_ =
        "no state folder here is sure to be the newest, and the rendezvous, which "
        "would know of other members, does not answer";
  } else if (!std::ranges::all_of(*listed, [&](MemberId one) { return answers_.contains(one); })) {
    why_waiting_ =
        "no state folder here is sure to be the newest, and the rendezvous lists a "
        "member who may have a newer one";
  } else {
    why_waiting_ = {};
  }
  roll_complete_ = why_waiting_.empty() && now - listed_since_ >= kListCompleteAfter;
  // Among two voters, the one with the newer log stands.
  if (replica_.store.council().size() == 1 && newest_log() > replica_.store.end()) {
    why_waiting_ = "this state folder is old: another member holds events that it lacks";
  }
}

std::optional<LogEnd> Histories::newest_log() const {
  if (calling_roll_ && !roll_complete_) return std::nullopt;
  LogEnd newest;
  for (const auto& [member, answer] : answers_) newest = std::max(newest, answer.log);
  return newest;
}

// The wall clock only decides which of two histories from the same disk is the later.
void Histories::begin() {
  Store& store = replica_.store;
  const auto seconds = std::chrono::floor<std::chrono::seconds>(
      replica_.context.config.wall_clock + (replica_.now() - replica_.started));
  const uint64_t began =
      std::max<uint64_t>(seconds.count(), (store.lineage().id() >> kRandomBitsInId) + 1);
  const HistoryId id =
      began << kRandomBitsInId | replica_.context.random.below(1 << kRandomBitsInId);
  store.set_lineage(store.lineage().forked(id, store.end()));
  replica_.context.driver.trace(
      {.kind = TraceKind::kHistoryBegan, .term = store.term(), .detail = store.lineage().id()});
}

void Histories::announce() {
  const HistoryId id = replica_.store.lineage().id();
  if (std::exchange(announced_, id) != id) replica_.context.driver.notify(HistoryBegan{id});
}

}  // namespace lanternhall::control
