// The part of ControlLog that exchanges committed entries with any member, and gets requests to the
// host by whichever way there is.

#include "core/log/control_log.h"

namespace lanternhall {

using namespace control;

namespace {

// News from the host comes at least every 1.9 s, and may itself be as old as the keeper's last
// confirmation.
constexpr Duration kAskParentAfter = keeper::kConfirmedWithin + 2s;
constexpr Duration kAskParentEvery = 500ms;
constexpr Duration kCheckOnEvery = 200ms;
constexpr uint64_t kMostHops = 16;

}  // namespace

void ControlLog::compare_with(MemberId neighbour) {
  if (!stopped() && neighbour != kNobody) event_push_.tell(neighbour, true);
}

void ControlLog::check_on(MemberId stranger) {
  const Time now = replica_.now();
  std::erase_if(checked_on_, [&](const auto& each) { return now - each.second >= kCheckOnEvery; });
  if (checked_on_.try_emplace(stranger, now).second) compare_with(stranger);
}

void ControlLog::on_unban(MemberId member, Reader& proof) {
  if (stopped() || !guests_.on_unban(member, proof)) return;
  fetcher_.note_ahead(member, replica_.commit() + 1);
  alarm_.no_later_than(replica_.now());
}

bool ControlLog::handle(const Contact& from, const News& news) {
  if (!well_formed(news.entries, news.previous.term, news.commit.term)) return false;
  adopt_term(news.commit.term);
  if (replica_.contradicts(news)) {
    // The two logs have forked. Whichever peer still hears the host is in the call that went on,
    // and the other one's events are not part of it.
    if (news.commit.term == replica_.store.term() && news.host_age < kHostIsGoneAfter &&
        replica_.host.age() > news.host_age + kIdlePatience &&
        !keeper_election_.forks().appeal(Verdict::kForked))
      stop(Verdict::kForked);
    return true;
  }
  if (!leader()) {
    replica_.yield_to(news.commit, news.commit_tag);
    replica_.yield_to(news.previous, news.previous_tag());
  }
  event_push_.note_commit(from.id, news.commit.position);
  if (from.id == replica_.tree.parent()) event_push_.set_sparing_above(news.sparing);
  if (news.muted) event_push_.on_muted(news.commit.position, *news.muted);
  const Position before = replica_.commit();
  fetcher_.on_news(from.id, news);
  const bool level = replica_.commit() > before || replica_.commit() >= news.commit.position;
  if (!leader() && level && news.host != replica_.id() && news.host_term >= replica_.host.term()) {
    replica_.host.on_begun(news.host, news.host_run, news.host_term);
    // News of the host counts only from the host or the parent. If it went round in circles, a dead
    // host would seem alive.
    if (from.id == news.host || from.id == replica_.tree.parent() ||
        !replica_.attendance.has_joined()) {
      replica_.host.on_able(replica_.now() - news.host_age - from.round_trip - from.lateness,
                            news.host_root, news.commit.position);
    }
  }
  if (replica_.ledger().applied() >= news.commit.position)
    outbox_.orders().on_level_with_neighbour();
  if (!news.wants_reply || replica_.commit() < news.commit.position) return true;
  apply_committed();
  if (!stopped()) event_push_.tell(from.id);
  return true;
}

bool ControlLog::handle(const Contact& from, const Fetch& fetch) {
  if (fetch.purpose == Fetch::Purpose::kCatchUp) event_push_.leave_to_fetches(from.id);
  // A mute must not wait behind a line that is withheld.
  if (replica_.freshness.may_have_missed_deletion(from.id) && roster().find(from.id))
    event_push_.tell_muted(from.id);
  fetch_server_.on_fetch(from, fetch);
  return true;
}

void ControlLog::on_read_done(Records records) {
  if (const std::optional<Records> own = fetch_server_.on_read_done(std::move(records)))
    replica_.older_entries.on_read(*own);
  settle();
}

bool ControlLog::handle(const Contact& from, const SnapshotPart& part) {
  if (Gathering* gathering = this->gathering()) gathering->on_part(from.id, part);
  const std::optional<StoredSnapshot> snapshot = fetcher_.on_part(from.id, part);
  if (!snapshot) return true;
  if (!restore(*snapshot)) return false;
  adopt_term(Summary::of(snapshot->bytes).end.term);
  replica_.store.start_from(*snapshot);
  return true;
}

bool ControlLog::handle(const Contact& from, const Submit& submit) {
  farewells_.on_submit(from, submit);
  if (!leader()) return true;
  event_push_.note_commit(from.id, submit.commit);
  // If the sender still offers a request that has been applied, it has missed the news of that.
  const Account* author = replica_.ledger().present({from.id, from.boot});
  const std::optional<Entry> oldest = decode(Reader(submit.requests).blob());
  if (author && oldest &&
      (is_order(oldest->kind) ? !replica_.ledger().awaits(*oldest)
                              : oldest->number <= author->last_request))
    event_push_.remind(from.id);
  return outbox_.must_wait({from.id, from.boot}, submit) || leader()->on_submit(from, submit);
}

bool ControlLog::handle(const Contact& from, const Deferral& deferral) {
  if (from.id == replica_.leader.id()) outbox_.requests().on_deferral(deferral.wait);
  return true;
}

bool ControlLog::handle(const Contact& /*from*/, const Errand& errand) {
  if (leader()) {
    const Contact author{.id = errand.from.member, .boot = errand.from.boot, .key = errand.key};
    return std::visit([&](const auto& body) { return handle(author, body); }, errand.body);
  }
  if (errand.hops >= kMostHops || replica_.host.age() > kHostIsGoneAfter) return true;
  Errand onward = errand;
  Knock* knock = std::get_if<Knock>(&onward.body);
  if (onward.hops++ == 0 && knock) knock->via = replica_.id();
  const MemberId parent = replica_.tree.parent();
  // Only one copy is sent on, since the copies of each hop would multiply.
  replica_.post.send(parent != kNobody ? parent : replica_.leader.id(), onward);
  return true;
}

bool ControlLog::handle(const Contact& from, const SignedOrders& orders) {
  return outbox_.unsaved_orders().on_orders(from.id, orders);
}

bool ControlLog::handle(const Contact& from, const OrdersHeld& held) {
  outbox_.unsaved_orders().on_held(from.id, held);
  return true;
}

bool ControlLog::handle(const Contact& from, const SignedLine& line) {
  return !is_current() || outbox_.unsaved_lines().on_line(from.id, line);
}

bool ControlLog::handle(const Contact& from, const LinesHeld& held) {
  outbox_.unsaved_lines().on_held(from.id, held);
  return true;
}

// Members that hold an unsaved kick of this peer may be ignoring it, and then only another host can
// store that kick.
bool ControlLog::is_being_kicked() const {
  return outbox_.waiting_orders().kicks(replica_.id()) && !outbox_.unsaved_orders().all().empty();
}

// If a member whom the others ignore became the host, it would drop them all, and their kick of it
// would be lost. So it stands only once the keeper has been answering for long enough to elect any
// of them.
bool ControlLog::leaves_hosting_to_others() {
  if (!guests().shuns(replica_.id())) {
    may_stand_at_.reset();
    return false;
  }
  if (!may_stand_at_) {
    if (leader()) step_down();
    replica_.keeper.close();  // with any ballot
  }
  keeper::Client& client = replica_.keeper.open();
  client.stay_connected(true);
  if (!may_stand_at_ || !client.in_touch()) may_stand_at_ = replica_.now() + kHostIsGoneAfter;
  if (replica_.now() >= *may_stand_at_) return false;
  alarm_.no_later_than(*may_stand_at_);
  return true;
}

void ControlLog::deliver() {
  replica_.post.review_uplink();
  fetcher_.poll(alarm_);
  // Fetches and pushes take turns at the room that the pacer has.
  if (fetch_server_.last_sent() < event_push_.last_sent()) fetch_server_.poll(alarm_);
  event_push_.poll(alarm_);
  fetch_server_.poll(alarm_);
  if (leader()) return;
  // News that puts the host in another tree is most often from before a change of root, so it is
  // refreshed sooner.
  const bool apart = replica_.host.root() != replica_.context.place.source;
  const Duration wait = apart ? 2 * kAskParentEvery : kAskParentAfter;
  const Time due = std::max(replica_.host.able_at() + wait, asked_parent_ + kAskParentEvery);
  if (replica_.now() >= due) {
    asked_parent_ = replica_.now();
    compare_with(replica_.tree.parent());
  }
  alarm_.no_later_than(std::max(due, asked_parent_ + kAskParentEvery));
}

}  // namespace lanternhall
