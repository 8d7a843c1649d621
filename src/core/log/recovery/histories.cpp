#include "core/log/recovery/histories.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "core/crypto/cipher_suite.h"
#include "core/log/raft/quorum.h"

namespace lanternhall::control {
namespace {

constexpr Duration kAskAgainAfter = 250ms;
constexpr Duration kGreetStrangersEvery = 2s;
constexpr Duration kOfferHoldsFor = 5s;
constexpr int kRandomBitsInId = 20;

// A history that no disk holds an entry of may yet vanish in a crash.
bool has_begun(const Ancestry& peer) {
  const Reach& stored = peer.answer.stored;
  return stored.end.position > 0 && stored.written_in == peer.lineage.id;
}

bool is_meeting(const Ancestry& peer) { return peer.acknowledges && peer.answer.seats > 1; }

// Ceding is for good, so it takes proof that the other has all that this run has shared.
Histories::Outcome settle_rivalry(const TwinWord& own, BootId own_boot, const TwinWord& twin,
                                  BootId twin_boot) {
  using enum Histories::Outcome;
  if (twin.has(own.shared)) {
    const bool is_lesser = std::pair(own.whole, own_boot) < std::pair(twin.whole, twin_boot);
    return !own.has(twin.shared) || is_lesser ? kCede : kStay;
  }
  if (own.has(twin.shared)) return kStay;
  // A fork. One that has a part of the other's history went on from an old copy of it.
  const auto standing = [](const TwinWord& word, BootId boot) {
    return std::tuple(word.holds.end.position == 0, word.shared.end.position, boot);
  };
  return standing(own, own_boot) < standing(twin, twin_boot) ? kStop : kStay;
}

}  // namespace

void Histories::trace_following() const {
  replica_.context.driver.trace(
      {.kind = TraceKind::kHistoryFollowed, .detail = replica_.store.lineage().id()});
}

Ancestry Histories::own_ancestry(HistoryId around) const {
  return {.lineage = replica_.store.lineage().excerpt(around),
          .acknowledges = replica_.host.age() < kHostIsGoneAfter && replica_.leader.is_heard(),
          .answer = folder_poll_.own_answer(),
          .shared = replica_.store.shared_end()};
}

void Histories::ask(MemberId member, HistoryId around) {
  Ancestry question = own_ancestry(replica_.store.lineage().id());
  question.asks_around = around;
  replica_.post.send(member, question);
}

void Histories::on_stranger(MemberId member) {
  const Time now = replica_.now();
  std::erase_if(asked_at_, [&](const auto& asked) { return now - asked.second >= kAskAgainAfter; });
  if (asked_at_.try_emplace(member, now).second) ask(member);
}

Histories::Outcome Histories::on_ancestry(const Contact& from, const Ancestry& theirs) {
  folder_poll_.on_answer(from, theirs.lineage.id, theirs.answer);
  const bool same = theirs.lineage.id == replica_.store.lineage().id();
  const Outcome outcome = same ? Outcome::kStay : judge(from.id, theirs);
  if (outcome == Outcome::kFollowed) {
    follow(from.id, theirs.lineage);
  } else if (theirs.asks_around) {
    replica_.post.send(from.id, own_ancestry(*theirs.asks_around));
  }
  return outcome;
}

Histories::Outcome Histories::judge(MemberId from, const Ancestry& theirs) {
  const LogStore& store = replica_.store;
  const Lineage& own = store.lineage();
  const Excerpt& other = theirs.lineage;
  const bool overtaken = !other.to_end() && own.knows(other.next);
  if (overtaken || !has_begun(theirs)) return Outcome::kStay;
  const std::optional<Parting> parting = own.parting_from(other);
  if (!parting && !other.from_start) {
    // They parted before the excerpt begins. Only answers lead further back, or two would never
    // end.
    if (theirs.asks_around) {
      on_stranger(from);
    } else {
      ask(from, std::min(own.id(), other.past[0].id - 1));
    }
    return Outcome::kStay;
  }
  if (parting ? parting->fits(store.end()) : store.last() == 0) {
    return is_drawn_to(theirs) ? Outcome::kFollowed : Outcome::kStay;
  }
  if (!gives_way(parting, theirs)) return Outcome::kStay;
  // Stopping is for good, so even a kick that is in doubt bars its target from causing that.
  const Account* account = replica_.whole_ledger().account(from);
  if (account && account->presence == Presence::kKicked) return Outcome::kStay;
  // After a crash, a folder may call entries unshared that were acknowledged at the last moment.
  const bool knows_what_it_shared = replica_.leader.is_self() && !origin_;
  return knows_what_it_shared && parting && parting->fits(store.shared_end()) ? Outcome::kCede
                                                                              : Outcome::kStop;
}

bool Histories::gives_way(const std::optional<Parting>& parting, const Ancestry& theirs) const {
  const HistoryId own = replica_.store.lineage().id();
  // Without a common history, which only a lineage that was stored cut short can lack, the earlier
  // log cannot be shown to fit.
  if (!parting) return own < theirs.lineage.id;
  if (parting->fits(theirs.answer.stored.end)) return false;
  // A branch that has acknowledged nothing since the two parted has nothing to lose.
  const bool is_idle = parting->fits(replica_.store.shared_end());
  if (is_idle != parting->fits(theirs.shared)) return is_idle;
  // A meeting that is under way is the last, however long ago its history began.
  const bool they_meet = is_meeting(theirs);
  if (parting->unelected && they_meet != is_meeting(own_ancestry(own))) return they_meet;
  return parting->own_gives_way();
}

// A log may fit several histories that have no host, and must not go to and fro among them.
bool Histories::is_drawn_to(const Ancestry& theirs) const {
  if (replica_.leader.is_heard()) return false;
  return theirs.lineage.id > replica_.store.lineage().id() ||
         (theirs.acknowledges && replica_.host.age() >= kHostIsGoneAfter);
}

void Histories::follow(MemberId from, const Excerpt& lineage) {
  replica_.store.set_lineage(replica_.store.lineage().followed(lineage));
  origin_.reset();
  folder_poll_.start_over();
  trace_following();
  if (!lineage.to_end()) ask(from);
}

Reach Histories::reach_at(Position position) const {
  const LogEnd end{replica_.store.term_at(position), position};
  return std::max({replica_.store.lineage().written_in(end), end}, origin_.value_or(Reach{}));
}

Reach Histories::holding_of(HistoryId history) const {
  return {history, std::min(replica_.store.lineage().kept_of(history), replica_.store.end())};
}

TwinWord Histories::own_word() const {
  const LogStore& store = replica_.store;
  const bool hosts = replica_.leader.is_self();
  const Reach shared = reach_at(hosts ? std::max(replica_.shared_commit(), store.base())
                                      : store.shared_end().position);
  const PeerConfig& config = replica_.context.config;
  const Bytes name(config.name.begin(), config.name.end());
  return {.shared = shared,
          .whole = reach_at(store.last()),
          .holds = holding_of(twins_history_.value_or(shared.written_in)),
          .name = static_cast<uint32_t>(config.suite->short_hash({}, name)),
          .hosts = hosts,
          .resumes = folder_poll_.is_resuming()};
}

Histories::Outcome Histories::on_twin(BootId boot, const TwinWord& twin) {
  if (!twins_history_ || twin.shared.written_in != own_word().shared.written_in)
    twins_history_ = twin.shared.written_in;
  const TwinWord own = own_word();
  if (twin.hosts) folder_poll_.await_last_word(boot);
  if (!twin.answers(own)) return Outcome::kStay;
  // That is what a host which has crashed looks like when it is back.
  if (twin.resumes && !twin.hosts && twin.shared == own.shared) folder_poll_.await_no_last_words();
  if (!own.hosts && twin.has(own.shared) && twin.whole > own.whole)
    folder_poll_.on_newer_twin(true);
  if (own.resumes && !own.hosts && twin.hosts)
    return twin.name == own.name ? Outcome::kStay : Outcome::kOtherName;
  if (own.hosts && twin.resumes && !twin.hosts) return hand_over_to_copy(own, twin);
  // Two hosts could not see each other when the later one began. Two that would resume have one
  // companion, which talks to one run only.
  const bool are_rivals = own.hosts ? twin.hosts && twin.shared.written_in != own.shared.written_in
                                    : own.resumes && twin.resumes;
  return are_rivals ? settle_rivalry(own, replica_.seat().boot, twin, boot) : Outcome::kStay;
}

// Only a last writer resumes with nobody to refuse it, but an older copy of this folder may be one.
// A word in the call's room keeps this run's address listed, so fewer runs leave one there.
bool Histories::owes_a_word(Leaving leaving) const {
  const LogStore& store = replica_.store;
  const bool wrote_last = is_last_writer(store, replica_.id());
  const bool copy_may_resume =
      store.last() > 0 && (has_been_last_writer_ || is_small(store.council()));
  if (leaving == Leaving::kNotYet) return copy_may_resume && replica_.attendance.has_joined();
  return wrote_last || twins_history_ || (leaving == Leaving::kInOwnRoom && copy_may_resume);
}

// It names only what is on disk, or this folder would itself lack some of it.
LastWord Histories::last_word() const {
  const LogStore& store = replica_.store;
  LastWord word{reach_at(std::clamp(store.durable(), store.base(), store.shared_end().position))};
  const HistoryId own = word.shared.written_in;
  const HistoryId asked = twins_history_.value_or(origin_.value_or(word.shared).written_in);
  word.holds = asked == own ? word.shared : holding_of(asked);
  for (const PastHistory& past : store.lineage().excerpt(own).past) {
    if (past.id < own) word.past.insert(word.past.begin(), past);
  }
  return word;
}

// That branch went on without something that this log has shared, and is the one that gives way.
bool Histories::outranks(const Excerpt& lineage) const {
  std::optional<Parting> parting = replica_.store.lineage().parting_from(lineage);
  if (!parting || parting->fits(replica_.store.shared_end())) return false;
  parting->unelected = false;  // a word does not say where people met last
  return !parting->own_gives_way();
}

void Histories::on_last_word(BootId boot, const LastWord& word) {
  const TwinWord twin{word.shared, word.shared, word.holds};
  const Reach own = reach_at(replica_.store.shared_end().position);
  const bool has_a_part = twin.part_of(own.written_in).value_or(Reach{}).end.position > 0;
  // One that has only a part of this log went on from an old copy, and has no say.
  const bool is_stale = has_a_part ? !twin.has(own) : outranks(word.lineage());
  if (is_stale || holding_of(twin.shared.written_in) >= twin.shared)
    return folder_poll_.on_last_word(boot);
  folder_poll_.on_newer_twin(has_a_part);
}

// An only voter hands the call to a copy that has all of it, unless it has just won it itself. Its
// folder must first be unable to resume.
Histories::Outcome Histories::hand_over_to_copy(const TwinWord& own, const TwinWord& copy) {
  LogStore& store = replica_.store;
  const bool may = copy.name == own.name && copy.has(own.whole) && store.council().size() == 1 &&
                   own.shared.end.position > 0 && own.shared != origin_;
  if (!may) return Outcome::kStay;
  offered_at_ = replica_.now();
  store.set_outdated(true);
  return store.vote_is_durable() ? Outcome::kCede : Outcome::kStay;
}

// The copy may be gone by the time that this host could stop for it.
void Histories::review_offer(Alarm& alarm) {
  if (!offered_at_) return;
  const Time lapses = *offered_at_ + kOfferHoldsFor;
  if (!replica_.store.failing() && replica_.now() < lapses) return alarm.no_later_than(lapses);
  offered_at_.reset();
  replica_.store.set_outdated(false);
}

void Histories::poll(Alarm& alarm) {
  has_been_last_writer_ = has_been_last_writer_ || is_last_writer(replica_.store, replica_.id());
  review_offer(alarm);
  if (replica_.leader.is_self()) greet(alarm);
  folder_poll_.poll(alarm);
}

// Those who are not in the call may be in another history. Right after a new one has begun, all
// are.
void Histories::greet(Alarm& alarm) {
  const LogStore& store = replica_.store;
  if (has_news_ && store.durable_reach().written_in != store.lineage().id()) return;
  if (has_news_ || replica_.now() >= next_greeting_) {
    next_greeting_ = replica_.now() + kGreetStrangersEvery;
    for (const Contact& contact : replica_.transport.contacts()) {
      const bool stranger = has_news_ || !replica_.ledger().present({contact.id, contact.boot});
      if (stranger && contact.path != Path::kNone) ask(contact.id);
    }
    has_news_ = false;
  }
  alarm.no_later_than(next_greeting_);
}

// By the wall clock, a later history has a greater id even if its disk knows of no other.
void Histories::begin() {
  LogStore& store = replica_.store;
  const auto seconds = std::chrono::floor<std::chrono::seconds>(
      replica_.context.config.wall_clock + (replica_.now() - replica_.started));
  const uint64_t began = std::max<uint64_t>(std::max<int64_t>(seconds.count(), 0),
                                            (store.lineage().id() >> kRandomBitsInId) + 1);
  const HistoryId id =
      began << kRandomBitsInId | replica_.context.random.below(1 << kRandomBitsInId);
  origin_ = {store.lineage().written_in(store.end()), store.end()};
  store.set_lineage(store.lineage().forked(id, store.end()));
  folder_poll_.start_over();
  has_news_ = true;
  replica_.context.driver.trace(
      {.kind = TraceKind::kHistoryBegan, .term = store.term(), .detail = store.lineage().id()});
}

void Histories::announce() {
  const HistoryId id = replica_.store.keeper() ? history_of(replica_.ledger().council())
                                               : replica_.store.lineage().id();
  if (std::exchange(announced_, id) != id) replica_.context.driver.notify(HistoryBegan{id});
}

}  // namespace lanternhall::control
