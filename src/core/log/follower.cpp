#include "core/log/follower.h"

#include <utility>

namespace lanternhall::control {

void Follower::on_append(const Seat& leader, const Append& append) {
  const MemberId from = leader.member;
  if (term_ != append.term) {
    stalled_ = replica_.patience.take_stall(replica_.now());
    term_ = append.term;
    matched_ = announced_ = reported_stored_ = notice_ = 0;
    early_.clear();
    replica_.patience.begin_following();
  }
  const bool releasing = replica_.tenure.term != 0;
  replica_.end_tenure();
  replica_.leader = from;
  replica_.suspect_leader_at(replica_.now() + append.patience);
  asked_to_vote_ = append.lease > Duration{};
  if (asked_to_vote_) {
    replica_.suspect_by += 2 * append.patience;
    replica_.promises.grant(term_, leader, replica_.now(),
                            replica_.now() + std::min(append.lease, kLongestLease));
    replica_.patience.on_heartbeat(append.patience, replica_.now());
  }
  if (append.begun) replica_.set_host(from, term_);
  if (append.notice > notice_) {
    notice_ = append.notice;
    replica_.set_succession(append.succession);
  }
  replica_.set_incarnation(append.incarnation);
  fetcher_.set_source(append.source);

  const bool fits = take_or_keep(append.previous, append.entries);
  if (!fits) fetcher_.hurry();
  announced_ = std::max(announced_, append.commit);
  replica_.commit = std::max(replica_.commit, std::min(announced_, matched_));
  const bool advanced = replica_.commit > std::exchange(commit_at_last_append_, replica_.commit);
  if (advanced || replica_.commit >= append.commit) {
    replica_.note_host(replica_.now() - append.majority_age);
  }
  // Another host announces only what is safe.
  if (replica_.second_copy.holds_back(append.commit)) replica_.second_copy.on_stored();
  if (asked_to_vote_) replica_.store.hurry();
  if (fits && append.stamp == Duration{}) return;

  AppendReply reply = progress();
  reply.stamp = append.stamp;
  reply.lease = append.lease;
  if (!fits) {
    reply.rejected = append.previous.position;
    reply.try_after = last_before_conflict(reply.rejected);
  }
  // The successor's first packet waits for the release.
  replica_.send(from, reply, releasing ? 1 + replica_.copies_for(from) : 1);
}

// What is committed by this term is in its leader's log, so it counts as if that had sent it.
void Follower::on_fetched(MemberId from, const Fetched& fetched) {
  if (!fetcher_.fetching() || fetched.term != term_ || term_ != replica_.store.term()) return;
  take_or_keep(fetched.previous, fetched.entries);
  Position last = fetched.previous.position;
  for (Reader in(fetched.entries); in.remaining() > 0; ++last) {
    in.varint();
    in.blob();
  }
  announced_ = std::max(announced_, last);
  replica_.commit = std::max(replica_.commit, std::min(announced_, matched_));
  fetcher_.on_answer(from, fetched.stamp);
}

void Follower::on_write_done() {
  const bool following = term_ == replica_.store.term() && replica_.leader != kNobody;
  if (following && asked_to_vote_ &&
      std::min(matched_, replica_.store.durable()) > reported_stored_) {
    replica_.send_urgently(replica_.leader, progress());
  }
}

void Follower::rebuff(MemberId stale_leader) {
  replica_.send(stale_leader, AppendReply{.term = replica_.store.term()});
}

bool Follower::holds(const LogEnd& previous) const {
  const Store& store = replica_.store;
  return previous.position <= store.last() && store.term_at(previous.position) == previous.term;
}

// Skips a whole term at a time, so that a long conflict costs few round trips.
Position Follower::last_before_conflict(Position rejected) const {
  const Store& store = replica_.store;
  if (rejected > store.last()) return store.last();
  Position position = rejected;
  while (position > 0 && store.term_at(position) == store.term_at(rejected)) --position;
  return position;
}

// False if they do not fit the log yet.
bool Follower::take_or_keep(const LogEnd& previous, ByteView entries) {
  if (holds(previous)) {
    take_entries(previous.position, entries);
    take_early_entries();
    return true;
  }
  if (!entries.empty() && early_.size() < kMostEarlyMessages) {
    early_[previous].assign(entries.begin(), entries.end());
  }
  return false;
}

void Follower::take_entries(Position after, ByteView entries) {
  Store& store = replica_.store;
  Reader in(entries);
  Position position = after;
  while (in.remaining() > 0) {
    const Term term = in.varint();
    const ByteView body = in.blob();
    if (holds({term, ++position})) continue;
    if (position <= replica_.commit) {
      diverged_ = true;
      return;
    }
    store.truncate(position - 1);
    store.append(term, body);
  }
  matched_ = std::max(matched_, position);
}

void Follower::take_early_entries() {
  while (!early_.empty() && holds(early_.begin()->first)) {
    take_entries(early_.begin()->first.position, early_.begin()->second);
    early_.erase(early_.begin());
  }
}

AppendReply Follower::progress() {
  reported_stored_ = std::min(matched_, replica_.store.durable());
  return {.term = term_,
          .matched = matched_,
          .stored = reported_stored_,
          .commit = replica_.commit,
          .notice = notice_,
          .released = replica_.tenure.released,
          .stalled = stalled_,
          .fitness = replica_.fitness(),
          .fetching = fetcher_.fetching()};
}

}  // namespace lanternhall::control
