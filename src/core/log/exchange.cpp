#include "core/log/exchange.h"

namespace lanternhall::control {
namespace {

// News from the host comes at least every 1.9 s, and may itself be as old as the keeper's last
// confirmation.
constexpr Duration kAskParentAfter = keeper::kConfirmedWithin + 2s;
constexpr Duration kAskParentEvery = 500ms;
constexpr Duration kCheckOnEvery = 200ms;

}  // namespace

void Exchange::compare_with(MemberId neighbour) {
  if (!role_.is_stopped() && neighbour != kNobody) event_push_.tell(neighbour, true);
}

void Exchange::check_on(MemberId stranger) {
  const Time now = replica_.now();
  std::erase_if(checked_on_, [&](const auto& each) { return now - each.second >= kCheckOnEvery; });
  if (checked_on_.try_emplace(stranger, now).second) compare_with(stranger);
}

void Exchange::on_unban(MemberId member, Reader& proof) {
  if (role_.is_stopped() || !guests_.on_unban(member, proof)) return;
  fetcher_.note_ahead(member, replica_.commit() + 1);
  alarm_.no_later_than(replica_.now());
}

bool Exchange::handle(const Contact& from, const News& news) {
  if (!well_formed(news.entries, news.previous.term, news.commit.term)) return false;
  role_.adopt_term(news.commit.term);
  if (replica_.contradicts(news)) {
    // The two logs have forked. Whichever peer still hears the host is in the call that went on,
    // and the other one's events are not part of it.
    if (news.commit.term == replica_.store.term() && news.host_age < kHostIsGoneAfter &&
        replica_.host.age() > news.host_age + kIdlePatience &&
        !keeper_election_.forks().appeal(Verdict::kForked))
      exit_.stop(Verdict::kForked);
    return true;
  }
  if (!role_.leader()) {
    replica_.yield_to(news.commit, news.commit_tag);
    replica_.yield_to(news.previous, news.previous_tag());
  }
  event_push_.note_commit(from.id, news.commit.position);
  if (from.id == replica_.tree.parent()) event_push_.set_sparing_above(news.sparing);
  if (news.muted) event_push_.on_muted(news.commit.position, *news.muted);
  const Position before = replica_.commit();
  fetcher_.on_news(from.id, news);
  const bool level = replica_.commit() > before || replica_.commit() >= news.commit.position;
  if (!role_.leader() && level && news.host != replica_.id() &&
      news.host_term >= replica_.host.term()) {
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
  applier_.apply_committed();
  if (!role_.is_stopped()) event_push_.tell(from.id);
  return true;
}

bool Exchange::handle(const Contact& from, const Fetch& fetch) {
  if (fetch.purpose == Fetch::Purpose::kCatchUp) event_push_.leave_to_fetches(from.id);
  // A mute must not wait behind a line that is withheld.
  if (replica_.freshness.may_have_missed_deletion(from.id) && role_.roster().find(from.id))
    event_push_.tell_muted(from.id);
  fetch_server_.on_fetch(from, fetch);
  return true;
}

void Exchange::read_older_entries() {
  if (const auto read = replica_.older_entries.next_read()) fetch_server_.read_for_self(*read);
}

void Exchange::on_read_done(Records records) {
  if (const std::optional<Records> own = fetch_server_.on_read_done(std::move(records)))
    replica_.older_entries.on_read(*own);
}

bool Exchange::handle(const Contact& from, const SnapshotPart& part) {
  if (Gathering* gathering = this->gathering(); gathering && gathering->on_part(from.id, part))
    return true;
  const std::optional<StoredSnapshot> snapshot = fetcher_.on_part(from.id, part);
  if (!snapshot) return true;
  if (!applier_.restore(*snapshot)) return false;
  role_.adopt_term(Summary::of(snapshot->bytes).end.term);
  replica_.store.start_from(*snapshot);
  return true;
}

bool Exchange::handle(const Contact& from, const Canvass& canvass) {
  // It could not read this log, and release 0.6.0 would reopen the call without it.
  if (rules_of(canvass.release) < replica_.whole_ledger().rules()) {
    replica_.post.send(from.id, TurnedAway{Verdict::kOutdated});
    return true;
  }
  if (keeper_election_.reopening().delays_answer(from.id, canvass)) return true;
  Holdings holdings = fetch_server_.answer(from.id, canvass);
  holdings.stamp = canvass.stamp;
  holdings.joined_elsewhere = has_joined_elsewhere(replica_);
  holdings.is_meeting = keeper_election_.knows_no_other_host();
  replica_.post.send(from.id, holdings);
  return true;
}

Gathering* Exchange::gathering() {
  return role_.leader() ? role_.leader()->replication().gathering()
                        : keeper_election_.reopening().gathering();
}

bool Exchange::handle(const Contact& from, const Holdings& holdings) {
  if (Gathering* gathering = this->gathering())
    gathering->on_holdings({from.id, from.boot}, holdings);
  return true;
}

bool Exchange::handle(const Contact& from, const Salvage& salvage) {
  Gathering* gathering = this->gathering();
  if (!gathering || !gathering->answers().contains(from.id)) return true;
  if (!well_formed(salvage.entries, 0, gathering->answers().at(from.id).log.end.term)) return false;
  gathering->on_salvage(from.id, salvage);
  return true;
}

void Exchange::poll() {
  replica_.post.review_uplink();
  fetcher_.poll(alarm_);
  // Fetches and pushes take turns at the room that the pacer has.
  if (fetch_server_.last_sent() < event_push_.last_sent()) fetch_server_.poll(alarm_);
  event_push_.poll(alarm_);
  fetch_server_.poll(alarm_);
  if (role_.leader()) return;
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

}  // namespace lanternhall::control
