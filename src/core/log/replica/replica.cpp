#include "core/log/replica/replica.h"

#include <utility>

#include "core/log/replica/quorum.h"

namespace lanternhall::control {

Replica::Replica(Context& shared, Transport& links, const StoredState& stored)
    : context(shared), transport(links), started(shared.now), store(shared, stored) {
  for (const StoredSnapshot& start : stored.starts) snapshots.add_start(start);
  context.holds_log = store.last() > 0;
}

const Ledger& Replica::whole_ledger() {
  if (ledger_.applied() == store.last()) return ledger_;
  if (std::exchange(whole_ledger_end_, store.end()) != store.end() || !whole_ledger_)
    build_whole_ledger();
  return *whole_ledger_;
}

// A host appends a kick or a new link only once all earlier kicks are committed, so only the last
// kick can be in doubt. It is not in doubt if this peer has applied it, since its folder would then
// hold a newer invite code, or if this peer was given the code that follows that kick. Any other
// code that it was given proves nothing.
void Replica::build_whole_ledger() {
  const std::optional<Secret>& own_code = context.config.folders_code;
  bool holds_earlier_code = !own_code || own_code == ledger_.invite_code();
  whole_ledger_ = std::make_unique<Ledger>(ledger_);
  kicked_in_doubt_ = kNobody;
  while (whole_ledger_->applied() < store.last()) {
    const Entry entry = store.entry_at(whole_ledger_->applied() + 1);
    const Outcome outcome = whole_ledger_->apply(entry);
    if (entry.kind == EntryKind::kInviteCode) {
      holds_earlier_code |= own_code == entry.secret;
      if (context.config.invite_code == entry.secret) kicked_in_doubt_ = kNobody;
    }
    if (entry.kind == EntryKind::kKick || entry.kind == EntryKind::kReplaceInvite)
      kicked_in_doubt_ =
          holds_earlier_code && whole_ledger_->applied() > settled() ? outcome.subject : kNobody;
  }
}

Ledger Replica::ledger_of_reading() const {
  const KeeperLink::Reading& reading = keeper.reading();
  Ledger ledger(transport);
  if (reading.snapshot)
    ledger.restore({reading.snapshot->covers.position, reading.snapshot->bytes});
  for (const keeper::Entry& read : reading.entries) {
    if (const std::optional<Entry> entry = decode(read.body)) ledger.apply(*entry);
  }
  return ledger;
}

Verdict Replica::own_right() {
  if (ledger_.applied() >= store.last() || (caught_up() && isolation.absence() == Duration{}))
    return Verdict::kAccepted;
  const std::pair<LogEnd, int64_t> inputs(store.end(), date_for_grants() / 1s);
  if (std::exchange(right_judged_at_, inputs) == inputs) return own_right_;
  // A keeper may still take a guest who has lapsed for one who has not, if release 0.6.0 hosted.
  const std::optional<Secret>& secret = whole_ledger().secret();
  if (!attendance.has_joined() && whole_ledger().has_lapsed(id()) &&
      secret != context.config.call_secret &&
      std::ranges::count(context.config.other_secrets, *secret) == 0)
    return own_right_ = Verdict::kReplacedInvite;
  Entry join{.author = run(), .name = context.config.name, .key = transport.self().key};
  join.grant = context.config.grant;
  const Verdict verdict =
      whole_ledger().judge_grant_at_door(join, date_for_grants(), isolation.absence());
  // The account may be present on another device only because an old meeting has yet to be ended.
  return own_right_ = verdict == Verdict::kAccountPresent ? Verdict::kAccepted : verdict;
}

bool Replica::has_kicked(MemberId member) {
  return whole_ledger().is_kicked(member) &&
         (ledger_.is_kicked(member) || member != kicked_in_doubt_);
}

RunId Replica::counted_run(MemberId elector) {
  if (const RunId* seat = seat_of(store.council(), elector)) return *seat;
  if (store.seating().third.member == elector) return store.seating().third;
  const Device* device = whole_ledger().device(elector);
  return {elector, device ? device->boot : BootId{}};
}

Duration Replica::slowest_round_trip() const {
  if (const keeper::Client* client = keeper.client(); client && store.is_kept())
    return client->round_trip();
  Duration slowest{};
  for (const MemberId member : electors(store)) {
    if (member != id()) slowest = std::max(slowest, post.round_trip(member));
  }
  return slowest;
}

std::optional<CouncilPolicy> Replica::council_policy() const {
  const PeerConfig& config = context.config;
  if (store.last() == 0) return config.creates_call ? std::optional(config.council) : std::nullopt;
  const Seating& seating = caught_up() ? ledger().seating() : store.seating();
  return seating.is_kept() ? seating.policy : CouncilPolicy::kMembers;
}

News Replica::news() const {
  return {.commit = {store.term_at(shareable()), shareable()},
          .host = host.id(),
          .host_run = host.run(),
          .host_term = host.term(),
          .host_age = now() - host.current_at(),
          .host_root = host.root(),
          .commit_tag = store.tag_at(shareable())};
}

Holdings Replica::holdings() const {
  Holdings held{.last_gap = store.oldest(),
                .settled = settled(),
                .end = store.end(),
                .history = store.seating_at(settled()).history,
                .lineage = store.lineage()};
  const auto& starts = snapshots.starts();
  for (auto start = starts.rbegin(); start != starts.rend() && !held.starts.full(); ++start)
    held.starts.push_back(start->first);
  return held;
}

void Replica::pass_on(Errand errand) {
  constexpr uint64_t kMostHops = 16;
  if (errand.hops >= kMostHops || host.age() > kHostIsGoneAfter) return;
  Knock* knock = std::get_if<Knock>(&errand.body);
  if (errand.hops++ == 0 && knock) knock->via = id();
  // Only one copy is sent on, since the copies of each hop would multiply.
  post.send(tree.parent() != kNobody ? tree.parent() : leader.id(), errand);
}

void Replica::trace_council(TraceKind kind, const Council& council, Position position) {
  MemberList voters;
  for (const RunId& seat : council) voters.push_back(seat.member);
  context.driver.trace({.kind = kind, .term = store.term(), .detail = position, .voters = voters});
}

std::optional<Position> Replica::take(Position after, ByteView entries) {
  for (Reader in(entries); in.remaining() > 0;) {
    const Term term = in.varint();
    if (!take({term, ++after}, in.blob())) return std::nullopt;
  }
  return after;
}

bool Replica::take(const LogEnd& entry, ByteView body) {
  if (store.holds(entry) &&
      (entry.position <= store.base() || is_same_entry(store.body_at(entry.position), body)))
    return true;
  if (entry.position <= settled()) return false;
  store.truncate(entry.position - 1);
  store.append(entry.term, body);
  return true;
}

bool Replica::yield_to(const LogEnd& entry, TermTag tag) {
  if (!store.holds(entry) || !store.differs(entry.position, tag)) return true;
  if (entry.position <= settled()) return false;
  store.truncate(entry.position - 1);
  return true;
}

bool Replica::contradicts(const News& news) const {
  const auto differs = [this](Position position, TermTag tag) {
    return position <= settled() && store.differs(position, tag);
  };
  if (differs(news.previous.position, news.previous_tag()) ||
      differs(news.commit.position, news.commit_tag) ||
      (news.commit.position <= settled() && !store.holds(news.commit)))
    return true;
  LogEnd entry = news.previous;
  for (Reader in(news.entries); entry.position <= settled(); in.blob()) {
    if (entry.term != 0 && !store.holds(entry)) return true;
    if (in.remaining() == 0) break;
    entry = {in.varint(), entry.position + 1};
  }
  return false;
}

void Replica::raise_term(Term term) {
  if (term <= store.term()) return;
  store.set_vote(term, kNobody);
  leader.forget();
}

// Only a history's first council entry says which of the entries before it belong to it.
Position Replica::applicable() {
  if (applicable_ < commit_ && store.reaches_history(commit_)) applicable_ = commit_;
  return applicable_;
}

bool Replica::apply_settled() {
  applicable_ = commit_ = settled();
  return ledger_.applied() == commit_;
}

void Replica::skip_to(const StoredSnapshot& snapshot) {
  const Ledger before = ledger_;
  restore(snapshot);
  raise_term(Summary::of(snapshot.bytes).end.term);
  store.skip_to(snapshot);
  if (const Forgotten skipped = before.gap_to(ledger_); skipped.first <= skipped.last)
    context.driver.notify(skipped);
}

bool Replica::salvage_own_log(Position through) {
  const auto is_loaded = [this](const auto& start) {
    return older_entries.load_before_gap(start.first);
  };
  if (!older_entries.load_before_gap(0) || !std::ranges::all_of(snapshots.starts(), is_loaded) ||
      !older_entries.load())
    return false;
  Salvaged& salvaged = older_entries.salvaged;
  older_entries.salvage_those_before_gaps();
  std::vector<keeper::Entry> older = older_entries.take();
  Position position = store.base() - older.size();
  for (keeper::Entry& entry : older) salvaged.entries[++position] = std::move(entry);
  while (position++ < through) {
    const ByteView body = store.body_at(position);
    salvaged.entries[position] = {store.term_at(position), {body.begin(), body.end()}};
  }
  for (const auto& [covers, start] : snapshots.starts()) salvaged.snapshots[covers] = *start;
  if (const Position applied = ledger_.applied(); applied > 0)
    salvaged.snapshots[applied] = ledger_.snapshot(store.term_at(applied));
  return true;
}

Outcome Replica::apply(const Entry& entry) {
  LANTERNHALL_REQUIRE(ledger_.applied() < commit_);  // only committed entries take effect
  if (!has_text(entry.kind)) revision.raise();
  return ledger_.apply(entry);
}

bool Replica::restore(const StoredSnapshot& snapshot) {
  if (!ledger_.restore(snapshot)) return false;
  commit_ = snapshot.covers;
  revision.raise();
  snapshots.start_from(snapshot);
  return true;
}

void Replica::prepare_write() {
  store.write_at_most(own_right() == Verdict::kAccepted
                          ? std::nullopt
                          : std::optional(std::max(held_at_start.position, ledger_.applied())));
  if (const keeper::Client* client = keeper.client(); client || store.is_kept())
    store.set_kept(commit_, client ? client->receipt() : store.receipt());
}

void Replica::flush_store() {
  prepare_write();
  store.flush();
}

void Replica::poll_store(Alarm& alarm) {
  context.holds_log = store.last() > 0;
  if (leader.is_heard()) whole_ledger_.reset();
  if (ledger_.council().contains(run())) {
    store.set_tenants(Tenants::only(run().boot));
  } else if (leader.id() != kNobody || (store.durable() == 0 && store.last() > 0)) {
    // The first write to a new folder names this run, so that taking a seat later needs no further
    // write.
    take_tenancy();
  }
  prepare_write();
  if (attendance.has_joined()) store.set_in_meeting(!attendance.is_leaving());
  if (attendance.is_leaving()) store.hurry();
  store.poll(alarm);
}

}  // namespace lanternhall::control
