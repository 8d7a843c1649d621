#include "core/log/delivery/waiting_orders.h"

#include <algorithm>
#include <utility>

#include "core/log/delivery/answers.h"

namespace lanternhall::control {
namespace {

bool silences(const Entry& entry) {
  const Meanwhile effect = traits_of(entry.kind).meanwhile;
  return effect == Meanwhile::kSilences || effect == Meanwhile::kShuns;
}

}  // namespace

bool WaitingOrders::mutes_own_microphone(const Entry& order, const Outcome& outcome,
                                         const Ledger& later) const {
  if (order.kind == EntryKind::kMuteMicrophone) return outcome.subject == replica_.id();
  const Device* own = later.moderator(replica_.id());
  return order.kind == EntryKind::kMuteAll && order.author.member != replica_.id() &&
         !(own && own->member.chairs());
}

void WaitingOrders::foresee(Limit& limit, bool (Ledger::*allows)(MemberId) const,
                            const Ledger& later) const {
  const std::set<MemberId> were_allowed = std::exchange(limit, {}).allowed;
  for (const Member& member : later.roster().members()) {
    const bool is_allowed = (replica_.ledger().*allows)(member.id);
    if (!(later.*allows)(member.id)) {
      if (is_allowed) limit.foreseen.barred.push_back(member.id);
    } else if (is_allowed || were_allowed.contains(member.id)) {
      limit.allowed.insert(member.id);
      if (!is_allowed) limit.foreseen.freed.push_back(member.id);
    }
  }
}

void WaitingOrders::try_orders() {
  const Ledger& ledger = replica_.ledger();
  std::erase_if(own_mutes_, [&](const Entry& mute) { return !ledger.awaits(mute); });
  silenced_.clear();
  kicked_.clear();
  if (unsaved_.all().empty()) {
    speech_ = sharing_ = {};
    speech_limited_by_ = kNobody;
    has_told_of_limit_ = false;
  }
  if (unsaved_.all().empty() && !replica_.any_uncommitted(silences)) return;

  Ledger later = ledger;
  std::vector<Entry> microphone_mutes;
  const auto note = [&](const Entry& order, const Outcome& outcome) {
    if (outcome.verdict != Verdict::kAccepted) return;
    if (order.kind == EntryKind::kMute && outcome.subject == replica_.id() && !has_told_of(order)) {
      own_mutes_.push_back(
          {.kind = order.kind, .author = order.author, .number = order.number, .seen = order.seen});
      newly_muted_by_ = later.device(order.author.member)->member.name;
    }
    if (silences(order)) silenced_.push_back(outcome.subject);
    // An order that is in the log but is not held as unsaved is about to be applied anyway.
    if (mutes_own_microphone(order, outcome, later) && unsaved_.holds(order))
      microphone_mutes.push_back(order);
  };
  // Until an `end` is stored the meeting goes on, and the orders behind it are obeyed.
  replica_.any_uncommitted([&](const Entry& entry) {
    if (entry.kind != EntryKind::kEnd) note(entry, later.apply(entry));
    return false;
  });
  for (const UnsavedOrders::Held& held : unsaved_.all()) {
    if (const Entry order = held.entry(); order.kind != EntryKind::kEnd)
      note(order, later.foresee(order));
  }

  // A limit that is in the log but is not held as unsaved is about to be applied anyway.
  if (!unsaved_.all().empty()) {
    foresee(speech_, &Ledger::may_speak, later);
    foresee(sharing_, &Ledger::may_share, later);
    speech_limited_by_ = later.speech_limited_by();
    has_told_of_limit_ |= !speech().allows(replica_.id(), true);
  }
  // A newcomer may inherit a mute with its name, and a later order may have lifted either kind.
  for (const MemberId member : later.roster().all_silenced()) {
    if (!ledger.roster().silenced(member)) silenced_.push_back(member);
  }
  std::erase_if(silenced_, [&](MemberId member) { return !later.roster().silenced(member); });
  std::ranges::sort(silenced_);
  silenced_.erase(std::unique(silenced_.begin(), silenced_.end()), silenced_.end());
  for (const MemberId member : silenced_) {
    const Device* device = later.device(member);
    if (device && device->presence == Presence::kKicked) kicked_.push_back(member);
  }
  // Each run's newest mute is taken first, which makes its earlier ones needless.
  for (auto order = microphone_mutes.rbegin(); order != microphone_mutes.rend(); ++order) {
    const Device* author = later.device(order->author.member);
    if (has_muted_microphone(*order) || !author) continue;
    replica_.store.note_mute_ahead(order->author.boot, order->number);
    replica_.context.driver.notify(MicrophoneMuted{.by = author->member.name});
  }
}

void WaitingOrders::review() {
  const Ledger& ledger = replica_.ledger();
  const std::tuple inputs(ledger.applied(), replica_.store.end(), unsaved_.last_serial());
  if (std::exchange(tried_, inputs) != inputs) {
    const std::tuple before(silenced_, speech(), sharing());
    try_orders();
    if (std::tie(silenced_, speech(), sharing()) != before) replica_.revision.raise();
  }
  std::erase_if(shunned_, [this](MemberId member) { return !kicks(member); });
  // Kicked members are ignored only in an outage. Under a council of members, a kick may need its
  // own target's vote to be committed.
  if (is_in_outage(replica_)) shunned_ = kicked_;
  if (shunned_.empty()) informed_.clear();
  if (informed_.empty()) last_end_ = ledger.meeting_ended();
  if (!shunned_.empty() && ledger.meeting_ended() == last_end_) {
    for (const Member& member : ledger.roster().members()) informed_.insert(member.id);
  }
}

bool WaitingOrders::has_told_of(const Entry& mute) const {
  return mute.kind == EntryKind::kMute && std::ranges::any_of(own_mutes_, [&](const Entry& told) {
           return told.author == mute.author && told.number == mute.number;
         });
}

bool WaitingOrders::has_muted_microphone(const Entry& order) const {
  return replica_.store.last_mute_ahead(order.author.boot) >= order.number;
}

void WaitingOrders::report(std::vector<MemberId> ahead) {
  const Ledger& ledger = replica_.ledger();
  std::erase_if(ahead, [&](MemberId id) {
    if (const Member* member = ledger.roster().find(id)) return member->muted;
    const Device* gone = ledger.device(id);
    const bool rejoins = gone && gone->may_be_running() && ledger.is_left_over({id, gone->boot});
    return !rejoins || std::ranges::count(reported_, id) == 0;
  });
  std::ranges::sort(ahead);
  ahead.erase(std::unique(ahead.begin(), ahead.end()), ahead.end());
  if (ahead == reported_ && newly_muted_by_.empty()) return;
  UnsavedMutes event{.self_muted_by = std::exchange(newly_muted_by_, {})};
  for (const MemberId id : ahead) event.names.push_back(ledger.device(id)->member.name);
  reported_ = std::move(ahead);
  replica_.context.driver.notify(event);
}

}  // namespace lanternhall::control
