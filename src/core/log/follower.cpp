#include "core/log/follower.h"

#include <utility>

namespace lanternhall::control {
namespace {

constexpr size_t kMostEarlyMessages = 16;
constexpr Duration kWayDownTheTree = 200ms;

}  // namespace

void Follower::on_append(const RunId& leader, const Append& append) {
  const MemberId from = leader.member;
  if (term_ != append.term) {
    term_ = append.term;
    matched_ = announced_ = reported_stored_ = notice_ = 0;
    early_.clear();
  }
  const TermTag tag =
      append.previous.term == term_ ? tag_of(term_, leader.boot) : append.earlier_tag;
  diverged_ |= !replica_.yield_to(append.previous, tag);
  if (diverged_) return;
  asked_to_vote_ = append.close;
  replica_.leader.on_heard(from, append.close);
  if (append.begun) replica_.host.on_begun(leader, term_);
  if (append.notice > notice_) {
    notice_ = append.notice;
    replica_.host.on_succession(append.succession);
  }
  replica_.attendance.on_joined(append.incarnation);
  replica_.attendance.on_released(append.released);
  const bool needed = append.regard == Regard::kNeeded;
  if (needed || append.begun) replica_.attendance.on_regard(needed, replica_.post.round_trip(from));
  if (!append.servers.empty()) replica_.keeper.set_unnamed_servers(append.servers);
  if (append.absences) replica_.host.keep_absences(*append.absences);
  if (append.regard == Regard::kNone || append.regard == Regard::kNoChat)
    takes_chat_ = append.regard == Regard::kNone;
  if (append.regard == Regard::kUnheard) replica_.leader.on_unheard();

  const bool fits = take_or_keep(append.previous, append.entries);
  announced_ = std::max(announced_, append.commit);
  replica_.commit_through(std::min({announced_, matched_, replica_.store.last()}));
  const bool on_its_way = replica_.tree.parent() != kNobody && !asked_to_vote_;
  if (!fits) fetcher_.note_ahead(from, append.commit, on_its_way ? kWayDownTheTree : Duration{});
  const bool advanced =
      replica_.commit() > std::exchange(commit_at_last_append_, replica_.commit());
  // The message may have been delayed by a stall, or have waited in the socket of a busy machine.
  const Contact* sender = replica_.transport.find(from);
  const Time said_at = replica_.now() - (sender ? sender->lateness : Duration{});
  // A newcomer would otherwise wait for the next heartbeat when it has caught up.
  if (advanced || replica_.commit() >= append.commit || replica_.store.last() == 0) {
    replica_.host.on_able(said_at - append.majority_age, append.host_root, append.commit);
  }
  replica_.host.set_minority_since(append.minority_for > Duration{} ? said_at - append.minority_for
                                                                    : kNever);
  if (asked_to_vote_) replica_.store.hurry();

  AppendReply reply = progress();
  reply.stamp = append.stamp;
  if (!fits) {
    reply.rejected = append.previous.position;
    reply.try_after = last_before_conflict(reply.rejected);
  }
  replica_.post.send(from, reply);
}

bool Follower::following() const {
  return term_ == replica_.store.term() && replica_.leader.id() != kNobody;
}

void Follower::poll(Alarm& alarm) {
  if (!following()) return;
  const MemberId leader = replica_.leader.id();
  const auto ask_at = [&] {
    const bool asks = replica_.attendance.unreleased_rest() != 0 && replica_.leader.is_heard();
    return asks ? reported_at_ + replica_.post.timeout(leader) : kNever;
  };
  if (reported_fitness_ != replica_.attendance.fitness() || replica_.now() >= ask_at()) {
    replica_.post.send_urgently(leader, progress());
  }
  alarm.no_later_than(ask_at());
}

void Follower::on_write_done() {
  if (following() && asked_to_vote_ && stored() > reported_stored_) {
    replica_.post.send_urgently(replica_.leader.id(), progress());
  }
}

void Follower::rebuff(MemberId stale_leader) {
  replica_.post.send(stale_leader, AppendReply{.term = replica_.store.term()});
}

// Skips a whole term at a time, so that a long conflict costs few round trips.
Position Follower::last_before_conflict(Position rejected) const {
  const LogStore& store = replica_.store;
  if (rejected > store.last()) return store.last();
  Position position = rejected;
  while (position > replica_.commit() && store.term_at(position) == store.term_at(rejected))
    --position;
  return position;
}

// False if they do not fit the log yet.
bool Follower::take_or_keep(const LogEnd& previous, ByteView entries) {
  const LogStore& store = replica_.store;
  const auto take = [this](Position after, ByteView packed) {
    const std::optional<Position> reached = replica_.take(after, packed);
    diverged_ |= !reached;
    matched_ = std::max(matched_, reached.value_or(0));
  };
  if (!store.holds(previous)) {
    diverged_ |= previous.position <= replica_.settled();
    if (!entries.empty() && early_.size() < kMostEarlyMessages) {
      early_[previous].assign(entries.begin(), entries.end());
    }
    return false;
  }
  take(previous.position, entries);
  for (; !early_.empty() && store.holds(early_.begin()->first); early_.erase(early_.begin())) {
    take(early_.begin()->first.position, early_.begin()->second);
  }
  return true;
}

// Nothing counts as stored until the folder names this run. After a power cut, a folder that did
// not would look like an old copy.
Position Follower::stored() const {
  const LogStore& store = replica_.store;
  if (!store.durable_tenants().include(replica_.run().boot)) return 0;
  return std::min(matched_, store.durable());
}

AppendReply Follower::progress() {
  reported_stored_ = stored();
  reported_fitness_ = replica_.attendance.fitness();
  reported_at_ = replica_.now();
  const keeper::Client* keeper = replica_.keeper.client();
  const bool lacks_keeper = replica_.store.is_kept() && keeper && !keeper->in_touch();
  return {.term = term_,
          .matched = matched_,
          .stored = reported_stored_,
          .commit = replica_.commit(),
          .notice = notice_,
          .fitness = lacks_keeper && reported_fitness_ == Fitness::kFit ? Fitness::kLacksKeeper
                                                                        : reported_fitness_,
          .voice = replica_.context.voice,
          .rest = replica_.attendance.unreleased_rest(),
          .owes_transfer = transfers_.is_owed_as_root(),
          .is_tab = replica_.context.config.is_tab,
          .release = this_release(),
          .ballot_waits = replica_.attendance.ballot_waits(),
          .was_away = replica_.isolation.was_away()};
}

}  // namespace lanternhall::control
