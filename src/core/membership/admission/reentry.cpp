#include "core/membership/admission/reentry.h"

#include <utility>

namespace lanternhall::control {
namespace {

// A host that can acknowledge tells every member so more often than this.
constexpr Duration kStalledAfter = 3s;
constexpr Duration kBetweenRounds = 400ms;
constexpr uint64_t kGenerationsOfARun = 1 << 20;
constexpr size_t kAskedPerRound = 16;

}  // namespace

bool Reentry::may_bear_witness() const {
  return replica_.host.age() >= kStalledAfter && !replica_.freshness.has_slept();
}

// Chat has no bearing on who may listen or speak, and a member may have to withhold it.
LogEnd Reentry::last_entry_but_chat() const {
  const LogStore& store = replica_.store;
  Position last = replica_.shareable();
  while (last > store.base() && has_text(store.entry_at(last).kind)) --last;
  return {store.term_at(last), last};
}

Testimony Reentry::testimony(bool mute_waits, const std::function<bool(MemberId)>& counts) const {
  Testimony word{last_entry_but_chat(), mute_waits};
  for (const MemberId member : witnesses_) {
    if (!word.hostless.full() && counts(member)) word.hostless.push_back(member);
  }
  return word;
}

void Reentry::on_knock(const Contact& from, bool mute_waits,
                       const std::function<bool(MemberId)>& has_left) {
  const Ledger& ledger = replica_.ledger();
  if (!may_bear_witness() || !ledger.roster().find(from.id) || ledger.present({from.id, from.boot}))
    return;
  auto& [run, since] = first_knocks_[from.id];
  if (std::exchange(run, from.boot) != from.boot) since = replica_.now();
  // A witness that has fallen silent may have found a host since, and a moderator may have come
  // back, so its word no longer counts.
  const auto counts = [&, since = since](MemberId id) {
    const Contact* contact = replica_.transport.find(id);
    const Member* member = ledger.roster().find(id);
    return id == from.id || (contact && contact->last_heard >= since) ||
           (member && !member->chairs() && has_left(id));
  };
  replica_.post.send(from.id, testimony(mute_waits, counts));
}

void Reentry::tell_neighbours(Alarm& alarm) {
  if (!may_bear_witness()) {
    witnesses_.clear();
    return;
  }
  if (witnesses_.insert(replica_.id()).second) next_round_ = grew_at_ = replica_.now();
  if (replica_.now() >= next_round_) {
    std::vector<MemberId> neighbours = replica_.tree.children();
    neighbours.push_back(replica_.tree.parent());
    for (const MemberId to : neighbours) {
      const Contact* contact = replica_.transport.find(to);
      if (contact && replica_.ledger().present({to, contact->boot}))
        replica_.post.send(to, testimony(false, [](MemberId) { return true; }));
    }
    next_round_ = replica_.now() + std::max(kBetweenRounds, replica_.now() - grew_at_);
  }
  alarm.no_later_than(next_round_);
}

void Reentry::on_testimony(MemberId from, const Testimony& word) {
  if (replica_.attendance.has_joined()) {
    if (!may_bear_witness() || word.commit != last_entry_but_chat()) return;
    for (const MemberId member : word.hostless) {
      if (!replica_.ledger().device(member) || !witnesses_.insert(member).second) continue;
      grew_at_ = replica_.now();
      next_round_ = std::min(next_round_, grew_at_ + kBetweenRounds);
    }
    return;
  }
  // Two runs that come back to the same log are ordered by a counter in the folder, or by the clock
  // if the folder is an old copy.
  if (LogStore& store = replica_.store; !witnessed_)
    store.set_reentry(std::max<uint64_t>(store.reentry() + 1, replica_.wall_clock() / 1s));
  witnessed_ = std::max(witnessed_.value_or(word.commit), word.commit);
  if (replica_.store.holds(word.commit))
    replica_.commit_through(std::max(word.commit.position, replica_.settled()));
  if (const Contact* contact = replica_.transport.find(from);
      contact && new_witnesses_.size() < kMaxMembers)
    new_witnesses_.insert({from, contact->boot});
  was_last_run_hostless_ |= word.hostless.contains(replica_.id());
  // A mute of this member is waiting. Everyone must then be asked again, since any of them may be
  // the last to hold it.
  if (word.mute_waits) {
    if (!has_every_witness_) witnesses_.clear();
    return;
  }
  witnesses_.insert(from);
  if (witnesses_.size() < kMaxMembers)
    witnesses_.insert(word.hostless.begin(), word.hostless.end());
}

// Everyone is asked, since any member may have been the host or a stand-in meanwhile, and a
// moderator may have come back.
void Reentry::ask_missing_witnesses(Alarm& alarm) {
  if (replica_.now() < next_round_) return alarm.no_later_than(next_round_);
  const Ledger& ledger = replica_.ledger();
  size_t missing = 0;
  for (const auto& [id, device] : ledger.devices()) {
    const bool could_know = ledger.roster().find(id) ||
                            (device.member.chairs() && device.presence != Presence::kKicked);
    if (!could_know || id == replica_.id() || witnesses_.contains(id)) continue;
    if (++missing <= kAskedPerRound) replica_.post.send(id, joiner_.knock());
  }
  if (missing > 0) return alarm.no_later_than(next_round_ = replica_.now() + kBetweenRounds);
  has_every_witness_ = true;
  replica_.revision.raise();
}

bool Reentry::is_listed_in(const Ledger& ledger) const {
  const Member* own = ledger.roster().find(replica_.id());
  return own && own->name == replica_.context.config.name;
}

// This folder, or a server that is no quorum, may hold entries that were acknowledged after all.
std::optional<Reentry::Grant> Reentry::judge_later_entries(keeper::Client& client) {
  const LogStore& store = replica_.store;
  const KeeperLink::Reading& reading = replica_.keeper.reading();
  const keeper::LogEnd end = client.view().end;
  const bool keeper_has_more = LogEnd{end.term, end.position} > store.end();
  const Ledger& applied = replica_.ledger();
  if (keeper_has_more && (reading.after > applied.applied() ||
                          reading.after + reading.entries.size() < end.position)) {
    if (!client.is_reading()) client.read_without_text(applied.applied());
    return std::nullopt;
  }
  const MemberId self = replica_.id();
  Ledger later = applied;
  bool is_silenced = false;
  while (later.applied() < (keeper_has_more ? end.position : store.last())) {
    const std::optional<Entry> entry =
        keeper_has_more ? decode(reading.entries[later.applied() - reading.after].body)
                        : store.entry_at(later.applied() + 1);
    if (!entry) return Grant::kNothing;
    const Outcome outcome = later.apply(*entry);
    // A mute in this peer's own log is obeyed like any unsaved one, and can be lifted.
    const bool mutes = entry->kind == EntryKind::kMute || entry->kind == EntryKind::kMuteMicrophone;
    is_silenced |= keeper_has_more && outcome.verdict == Verdict::kAccepted &&
                   ((mutes && outcome.subject == self) ||
                    (entry->kind == EntryKind::kMuteAll && !applied.device(self)->member.chairs()));
  }
  if (!is_listed_in(later)) return Grant::kNothing;
  const Device& own = *later.device(self);
  // If another run's join had been committed, a leader that is heard would know. So would the
  // members who have had no host since the run on the roster last vouched for anyone.
  const bool is_unsaved =
      replica_.leader.is_heard() ||
      (!keeper_has_more && (was_last_run_hostless_ || grant_ != Grant::kNothing));
  const bool has_had_other_run = own.incarnation != applied.device(self)->incarnation &&
                                 own.boot != replica_.run().boot && !is_unsaved;
  return has_had_other_run ? Grant::kNothing : is_silenced ? Grant::kListening : Grant::kSpeaking;
}

// A service may have stayed after everyone left, and may have vouched for a person who came back.
void Reentry::note_best_witness() {
  using enum Isolation::Witness;
  const Ledger& ledger = replica_.ledger();
  for (const RunId& run : std::exchange(new_witnesses_, {})) {
    const Member* member = ledger.roster().find(run.member);
    if (member && !member->is_service)
      replica_.isolation.on_witness(ledger.present(run) ? kPerson : kRestartedPerson);
  }
}

void Reentry::poll(Alarm& alarm) {
  const LogStore& store = replica_.store;
  const Ledger& ledger = replica_.ledger();
  if (!witnessed_ || store.last() == 0 || replica_.attendance.has_joined()) return;
  if (asked_servers_at_ == kNever || !replica_.keeper.client()) asked_servers_at_ = replica_.now();
  keeper::Client& client = replica_.keeper.open();
  client.stay_connected(true);
  if (const Time due = asked_servers_at_ + Freshness::kServersAnswerWithin; replica_.now() < due)
    return alarm.no_later_than(due);
  if (ledger.applied() < std::max(witnessed_->position, replica_.settled()) ||
      !store.holds(*witnessed_)) {
    return;
  }
  note_best_witness();
  const bool is_led = replica_.leader.is_heard();
  const std::tuple known(ledger.applied(), store.end(), client.view().end, is_led);
  if (known == judged_ && grant_ == Grant::kSpeaking && !has_every_witness_)
    ask_missing_witnesses(alarm);
  std::optional<Grant> grant;
  if (client.view().any_ban || !is_listed_in(ledger)) {
    grant = Grant::kNothing;
  } else if (known != judged_ && !(is_led && may_speak())) {  // a leader's orders come by the tree
    grant = judge_later_entries(client);
  }
  if (!grant) return;
  // A server that falls silent takes back nothing that it has said.
  if (std::exchange(judged_, known) != decltype(judged_){}) grant = std::min(*grant, grant_);
  if (std::exchange(grant_, *grant) != *grant) {
    replica_.revision.raise();
    alarm.no_later_than(replica_.now());
  }
  if (grant_ == Grant::kNothing) return replica_.attendance.on_disowned();
  // These numbers lie below all those that the run will use after its join.
  replica_.attendance.on_vouched_for(
      {std::max(store.join_offset(), store.history()) + ledger.applied(),
       store.reentry() * kGenerationsOfARun});
}

}  // namespace lanternhall::control
