#include "core/log/replica.h"

namespace lanternhall::control {
namespace {

constexpr Contact kStranger;
constexpr Duration kTimerSlack = 10ms;
// Copies and repeats can take half of this, and then cause the loss that they are sent against.
constexpr uint32_t kThinUplinkKbps = 800;
constexpr uint32_t kLeastUplinkKbps = 2000;
constexpr float kLossForTwoCopies = 0.02F;
constexpr float kLossForThreeCopies = 0.15F;

const Contact& contact_or_stranger(const Transport& transport, MemberId member) {
  const Contact* contact = transport.find(member);
  return contact ? *contact : kStranger;
}

}  // namespace

void Promises::grant(Term term, const Seat& holder, Time now, Time until) {
  newest_term_ = std::max(newest_term_, term);
  for (Lease& lease : leases_) {
    if (lease.term != term || lease.holder != holder) continue;
    lease.until = std::max(lease.until, until);
    return;
  }
  std::erase_if(leases_, [&](const Lease& lease) { return lease.until <= now; });
  leases_.push_back({term, holder, until});
}

Owed Promises::before(Term term) const {
  const auto include = [](Promise& promise, const Lease& lease) {
    promise = {std::max(promise.term, lease.term), std::max(promise.until, lease.until)};
  };
  Owed owed;
  for (const Lease& lease : leases_) {
    if (lease.term >= term) continue;
    if (lease.until > owed.in_all.until) owed.holder = lease.holder;
    include(owed.in_all, lease);
  }
  if (owed.holder == Seat{}) return {owed.in_all, {}, owed.in_all};
  for (const Lease& lease : leases_) {
    if (lease.term < term && lease.holder != owed.holder) include(owed.to_others, lease);
  }
  return owed;
}

Replica::Replica(Context& shared, Transport& links, const StoredState& stored)
    : context(shared),
      transport(links),
      started(shared.now),
      store(shared, stored),
      second_copy(store, shared.driver),
      ledger(links),
      suspect_at(started + kLongestLease) {}

Fitness Replica::fitness() const {
  if (leaving || store.failing()) return Fitness::kUnfit;
  return resting ? Fitness::kResting : Fitness::kFit;
}

std::optional<Position> Replica::take(Position after, ByteView entries) {
  for (Reader in(entries); in.remaining() > 0;) {
    const Term term = in.varint();
    const ByteView body = in.blob();
    if (store.holds({term, ++after})) continue;
    if (after <= commit) return std::nullopt;
    store.truncate(after - 1);
    store.append(term, body);
  }
  return after;
}

News Replica::news() const {
  return {.commit = {store.term_at(shareable()), shareable()},
          .host = host,
          .host_term = host_term,
          .host_age = now() - hosted_at};
}

Time Replica::lease_end(Duration echoed, Duration lease) const {
  return time_of(echoed) + less_drift(std::min(lease, kLongestLease));
}

void Replica::sample_round_trip(MemberId member, Duration echoed) {
  if (echoed > Duration{}) transport.sample_round_trip(member, now() - time_of(echoed));
}

Duration Replica::round_trip(MemberId member) const {
  return contact_or_stranger(transport, member).round_trip;
}

Duration Replica::timeout(MemberId member) const {
  const Contact& contact = contact_or_stranger(transport, member);
  return contact.round_trip + 2 * contact.round_trip_spread + kTimerSlack;
}

Duration Replica::lease_over(Duration round_trip) const {
  return std::min(patience.value() + round_trip, kLongestLease);
}

bool Replica::uplink_is_thin() const {
  const uint32_t kbps = transport.self().profile.uplink_kbps;
  return kbps > 0 && kbps < kThinUplinkKbps;
}

double Replica::uplink_bytes_per_second() const {
  return std::max(transport.self().profile.uplink_kbps, kLeastUplinkKbps) * 1000. / 8;
}

int Replica::copies_for(MemberId member) const {
  if (uplink_is_thin()) return 1;
  const float loss = contact_or_stranger(transport, member).loss;
  return loss >= kLossForThreeCopies ? 3 : loss >= kLossForTwoCopies ? 2 : 1;
}

void Replica::set_host(MemberId member, Term term) {
  if (term <= host_term) return;
  host = member;
  host_term = term;
  ++revision;
}

void Replica::set_succession(const MemberList& voters) {
  if (voters == succession) return;
  succession = voters;
  ++revision;
}

void Replica::set_incarnation(Position position) {
  if (position <= incarnation) return;
  incarnation = position;
  ++revision;
}

void Replica::trace_council(TraceKind kind, const Council& council, Position position) {
  MemberList voters;
  for (const Seat& seat : council) voters.push_back(seat.member);
  context.driver.trace({.kind = kind, .term = store.term(), .detail = position, .voters = voters});
}

void Replica::begin_tenure() {
  end_tenure();
  tenure.term = store.term();
  set_host(id(), tenure.term);
  context.driver.trace({.kind = TraceKind::kHostBegan, .term = tenure.term});
}

void Replica::end_tenure() {
  if (tenure.term == 0) return;
  context.driver.trace({.kind = TraceKind::kHostEnded, .term = tenure.term});
  tenure = {.released = tenure.term};
  ++revision;
}

}  // namespace lanternhall::control
