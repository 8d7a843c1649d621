#include "core/tree/standby.h"

#include <algorithm>
#include <climits>
#include <utility>

namespace lanternhall::tree {
namespace {

constexpr float kLossThatDelaysClaims = 0.03F;
// An allowance for maps, events and probes, which like audio are sent whatever the downlink's rate.
constexpr uint32_t kControlKbps = 200;

}  // namespace

Time Standby::heard_alone_at() const {
  return member() != kNobody && alone_at_ > upstream_.heard_at() ? alone_at_ : kNever;
}

bool Standby::is_ahead() const {
  return member() != kNobody &&
         lease_->position.leads(upstream_.position(),
                                upstream_.silence_limit() / upstream_.beacon_interval());
}

bool Standby::outpaces_parent() const {
  if (member() == kNobody || pulsed_at_ <= upstream_.lag().since()) return false;
  const Contact* standby = around_.transport.find(member());
  return standby != nullptr && standby->lateness < flow::Lag::kLate &&
         lease_->position.leads(upstream_.position(), kRescueLead);
}

bool Standby::has_outlived_parent() const {
  return member() != kNobody && lease_->position.label.epoch > upstream_.epoch() &&
         !survey_.in_transfer() && around_.now() >= upstream_.missed_at();
}

void Standby::on(MemberId from, const Pulse& pulse) {
  const Time now = around_.now();
  if (!lease_ || from != lease_->member || pulse.header.generation != lease_->generation) return;
  if (now >= lease_->ends) return drop(AbortReason::kLeaseEnded);
  lease_->granted = true;
  lease_->position = pulse.header.position;
  pulsed_at_ = now;
  upstream_.note_pulse();
  if (alone_at_ <= upstream_.heard_at() && now - upstream_.heard_at() > kHeartbeatInterval) {
    alone_at_ = now;
    around_.alarm.no_later_than(std::max(now, upstream_.time_to_call(from)));
  }
  if (outpaces_parent()) around_.run_soon();
  if (lease_->answered || pulse.ask != lease_->ask) return;
  lease_->answered = true;
  lease_->next_ask = lease_->asked_at + kStandbyLease / 3;
  lease_->ends = lease_->asked_at + less_drift(kStandbyLease);
  around_.trace({.kind = TraceKind::kAttemptRenewed,
                 .other = from,
                 .generation = pulse.header.generation,
                 .lease = std::max(lease_->ends - now, Duration{})});
}

void Standby::on(MemberId from, const Refusal& refusal) {
  if (lease_ && from == lease_->member && refusal.generation == lease_->generation) {
    drop(AbortReason::kRefused);
  }
}

std::optional<Generation> Standby::claim(MemberId candidate) {
  if (!lease_ || lease_->member != candidate) return std::nullopt;
  if (around_.now() >= lease_->ends) {
    drop(AbortReason::kLeaseEnded);
    return std::nullopt;
  }
  chosen_at_ = kLongAgo;
  return std::exchange(lease_, std::nullopt)->generation;
}

void Standby::drop(AbortReason reason) {
  if (!lease_) return;
  const Lease lease = *std::exchange(lease_, std::nullopt);
  chosen_at_ = kLongAgo;
  around_.trace({.kind = TraceKind::kAttemptAborted,
                 .other = lease.member,
                 .generation = lease.generation,
                 .detail = static_cast<uint64_t>(reason)});
  if (reason != AbortReason::kRefused) around_.send(lease.member, Release{lease.generation});
  if (reason != AbortReason::kSuperseded) {
    shunned_.push_back({lease.member, around_.now() + 2 * kStandbyLease});
  }
}

// With layered pictures, a full parent only thins them until a planned move mends that. A parent
// that is too deep costs all sound for the second or two that it takes to move up again.
int Standby::merit_for_sound(const TreeMap& map, const Candidate& adopter) const {
  constexpr int kInTime = 100;
  const TreeMap::Node& self = map[map.index_of(around_.self())];
  const int latest = std::max(self.trip + kMapNoise / 2,
                              map.longest_playable_trip() - self.reach - 3 * kMapNoise / 2);
  const int excess = adopter.trip.value_or(INT16_MAX) - latest;
  if (excess <= 0) return kInTime + (adopter.has_room ? 1 : 0);
  return std::max(kInTime - 1 - excess / kMapNoise, 2);
}

// Siblings assign standbys to each other from the same map in the same order, so they spread out
// without exchanging any message.
MemberId Standby::choose() {
  const MemberId was_awaited = std::exchange(awaited_, kNobody);
  const MemberId parent = upstream_.parent();
  const MemberId root = parent == upstream_.root() ? survey_.backup() : upstream_.root();
  if (root == around_.self() || root == kNobody) return kNobody;
  // Pulses can cost as much as the feed's audio, which would then wait behind them.
  const uint32_t downlink_kbps = around_.transport.self().profile.downlink_kbps;
  if (downlink_kbps != 0 && downlink_kbps < 2 * around_.media.audio_kbps() + kControlKbps) {
    return kNobody;
  }
  const TreeMap map = survey_.map();
  // A member that this peer's parent feeds is no use, since it would have nothing to send until it
  // had found a new parent itself.
  const auto merit = [&](const Candidate& candidate) {
    if (!candidate.trip || !map.has_slot(map.index_of(candidate.id)) ||
        !around_.is_in_reach(candidate.id) ||
        (candidate.id != root &&
         (slots_.feeds(candidate.id) || slots_.draws_in(map, candidate.id))) ||
        std::ranges::count(shunned_, candidate.id, &Shunned::member) > 0) {
      return 0;
    }
    const bool is_backup = parent == upstream_.root() && candidate.id == root;
    const bool has_own_feed =
        parent == upstream_.root() || !map.within(map.index_of(candidate.id), map.index_of(parent));
    if (!has_own_feed) return 1;
    if (candidate.id != root && map[map.index_of(candidate.id)].profile.saves_data) return 1;
    if (map.layered()) return is_backup ? INT_MAX : merit_for_sound(map, candidate);
    // The backup has audio first, but a relay does not give up its subtree's video for that.
    if (is_backup) return candidate.has_room || slots_.active_count() == 0 ? 4 : 2;
    return candidate.has_room ? 3 : 1;
  };
  const std::vector<Candidate> ranked = rank_new_parents(map, around_.self(), {&parent, 1}, root);
  const auto pick = [&](auto allowed) {
    const auto rank = [&](const Candidate& one) {
      return std::pair(allowed(one.id) ? merit(one) : 0, is_at(one.id));
    };
    const auto best = std::ranges::max_element(ranked, {}, rank);
    const int its_merit = best != ranked.end() ? rank(*best).first : 0;
    return std::pair(its_merit > 0 ? best->id : kNobody, its_merit);
  };
  auto [best, best_merit] = pick([](MemberId) { return true; });
  // A change leaves this peer without a standby for a round trip. Room for whole pictures comes and
  // goes with every map, and is not worth that.
  if (map.layered()) {
    const int held_merit = pick([this](MemberId id) { return is_at(id); }).second;
    if (held_merit > 2 && held_merit >= best_merit - 1) return member();
  }
  const auto [linked, linked_merit] =
      pick([&](MemberId id) { return around_.path_to(id) == Path::kDirect; });
  // The best adopter changes with every map. A page pays for each connection, so it opens one only
  // for a clearly better adopter, and sees it through.
  if (around_.transport.self().profile.page && around_.path_to(best) != Path::kDirect) {
    const int enough = std::max(best_merit - 1, std::min(best_merit, 2));
    const bool can_wait = around_.transport.is_crowded() && slots_.active_count() == 0;
    if (linked_merit >= enough || can_wait) return linked;
    if (pick([&](MemberId id) { return id == was_awaited; }).second >= enough) best = was_awaited;
  }
  if (!around_.is_connecting_to(best)) return best;
  awaited_ = best;
  return linked;
}

void Standby::open(MemberId member) {
  drop(AbortReason::kSuperseded);
  if (member == kNobody) return;
  lease_ = Lease{member, upstream_.next_generation(), around_.now() + less_drift(kStandbyLease)};
  pulsed_at_ = around_.now();
  around_.trace({.kind = TraceKind::kAttemptBegan,
                 .other = member,
                 .generation = lease_->generation,
                 .detail = static_cast<uint64_t>(AttemptKind::kStandby),
                 .lease = less_drift(kStandbyLease)});
}

void Standby::renew() {
  if (std::exchange(lease_->answered, false)) {
    ++lease_->ask;
    lease_->asked_at = around_.now();
  }
  // Pulses with audio cost a twentieth of the feed, so they are asked for only where they help. On
  // a short, clean path a claim is answered about as soon. And if the root dies, the standby knows
  // by itself.
  const Contact* standby = around_.transport.find(lease_->member);
  const bool wants_audio =
      standby != nullptr && !around_.transport.budget().wary && !around_.context.saves_data() &&
      upstream_.parent() != upstream_.root() &&
      (standby->loss > kLossThatDelaysClaims || standby->round_trip > upstream_.silence_limit());
  const bool lossy =
      upstream_.lossy() || (standby != nullptr && standby->loss > kLossThatDelaysClaims);
  lease_->next_ask = around_.now() + around_.answer_time(lease_->member);
  around_.send(lease_->member,
               Reserve{lease_->generation, lease_->ask, upstream_.parent(), upstream_.epoch(),
                       wants_audio, lossy, around_.media.is_fed_sparsely()});
}

void Standby::tick(bool settled) {
  const Time now = around_.now();
  std::erase_if(shunned_, [&](const Shunned& entry) { return now >= entry.until; });
  if (lease_ && now >= lease_->ends) drop(AbortReason::kLeaseEnded);
  // In an idle call the standby only answers renewals, and it may learn later than this peer that
  // the call is no longer idle.
  if (upstream_.idle() || around_.media.is_fed_sparsely()) pulsed_at_ = now + media::kPlayable;
  // The parent is heard and the standby is not, so the standby is the one that has gone.
  if (lease_ && upstream_.heard_at() - pulsed_at_ >
                    2 * (upstream_.silence_limit() + around_.round_trip(lease_->member))) {
    drop(AbortReason::kCandidateGone);
  }
  if (awaited_ != kNobody && around_.path_to(awaited_) == Path::kDirect) choose_again();
  // A large map changes all the time, but seldom near a peer that has long had its place.
  const bool holds =
      survey_.version() == chosen_on_ || (around_.transport.is_large_call() && lease_ &&
                                          chosen_at_ - upstream_.attached_at() > kStandbyLease);
  const Duration rest = holds ? kStandbyLease : kStandbyLease / 6;
  // The standby may be needed at any moment once the parent has missed a datagram or two.
  const bool is_fed = upstream_.fed() && (!lease_ || now < upstream_.missed_at());
  if (settled && upstream_.parent() != kNobody && is_fed && now - chosen_at_ >= rest &&
      survey_.version().epoch == upstream_.epoch()) {
    if (const MemberId best = choose(); !lease_ || best != lease_->member) open(best);
    chosen_on_ = survey_.version();
    chosen_at_ = now;
  }
  if (lease_ && now >= lease_->next_ask) renew();
}

}  // namespace lanternhall::tree
