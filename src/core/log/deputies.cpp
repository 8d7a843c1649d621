#include "core/log/deputies.h"

#include <cmath>
#include <utility>

namespace lanternhall::control {
namespace {

constexpr double kDirectShare = 0.2;   // of the leader's uplink
constexpr double kFetchedShare = 0.1;  // of the leader's, and of each deputy's
constexpr double kLeastUplinkKbps = 2'000;
constexpr double kMostDirectRate = 128'000;
constexpr double kMostFetchedRate = 16'000;
constexpr double kEmptyAnswersRate = 800;  // what a member that fetches costs in any case

// An event that is sent straight costs this much more than its length, in headers and repeats.
constexpr double kRepeatBytes = 500;
constexpr Duration kMemory = 4s;
constexpr double kCalmShare = kFetchedShare / 4;
constexpr Duration kReviewInterval = 250ms;
constexpr Duration kLongestSilence = 1s;
constexpr size_t kMostBytesBehind = 64'000;

double bytes_in(double kbps) { return kbps * 1000 / 8; }

}  // namespace

double Deputies::own_bytes_per_second() const {
  return bytes_in(
      std::max<double>(replica_.transport.self().profile.uplink_kbps, kLeastUplinkKbps));
}

double Deputies::direct_rate() const {
  const auto copies = static_cast<double>(1 + replication_.members().size());
  return std::min(own_bytes_per_second() * kDirectShare / copies, kMostDirectRate);
}

// The share of the uplink that recent chat would take without deputies.
double Deputies::load() {
  const Duration age = replica_.now() - std::exchange(faded_at_, replica_.now());
  recent_cost_ *= std::exp(-to_seconds(age) / to_seconds(kMemory));
  const auto copies = static_cast<double>(replication_.members().size());
  return recent_cost_ / to_seconds(kMemory) * copies / own_bytes_per_second();
}

void Deputies::on_chat(size_t bytes) {
  const bool was_calm = load() <= kFetchedShare;
  recent_cost_ += static_cast<double>(bytes) + kRepeatBytes;
  if (was_calm && load() > kFetchedShare) next_review_ = replica_.now();
}

void Deputies::poll(Alarm& alarm) {
  if (replica_.now() >= next_review_) {
    next_review_ = replica_.now() + kReviewInterval;
    review();
  }
  if (fetched_rate_ > 0) alarm.no_later_than(next_review_);
}

bool Deputies::may_fetch(const Progress& member) const {
  const Account* account = replica_.ledger.present(member.run);
  return !member.close && !member.backlog && account && member.commit >= account->incarnation &&
         member.matched == member.resume_after &&
         member.silent_since > replica_.now() - kLongestSilence &&
         replica_.store.bytes_between(member.matched, replica_.commit) <= kMostBytesBehind &&
         replica_.transport.find(member.run.member);
}

// The square root of the members shares the work about evenly between the leader and a deputy.
std::vector<const Contact*> Deputies::choose() const {
  std::vector<const Contact*> deputies;
  double fetchers = 0;
  for (const Progress& member : replication_.members()) {
    if (!may_fetch(member)) continue;
    ++fetchers;
    const Contact* contact = replica_.transport.find(member.run.member);
    if (member.fitness == Fitness::kFit && contact->profile.nat != Nat::kSymmetric) {
      deputies.push_back(contact);
    }
  }
  std::ranges::stable_sort(deputies, std::greater{},
                           [](const Contact* deputy) { return deputy->profile.uplink_kbps; });
  deputies.resize(std::min(deputies.size(), static_cast<size_t>(std::sqrt(fetchers))));
  return deputies;
}

MemberId Deputies::source_for(const Progress& member, const Contact& deputy,
                              std::span<const Contact* const> deputies) const {
  if (!may_fetch(member)) return kNobody;
  const Contact* contact = replica_.transport.find(member.run.member);
  const bool deputed =
      std::ranges::count(deputies, contact) == 0 && can_meet(contact->profile, deputy.profile);
  return deputed ? deputy.id : replica_.id();
}

void Deputies::review() {
  const bool had_deputies = std::exchange(fetched_rate_, 0) > 0;
  const bool busy = load() > (had_deputies ? kCalmShare : kFetchedShare);
  if (!busy && !had_deputies) return;

  const std::span<Progress> members = replication_.members();
  const std::vector<const Contact*> deputies = choose();
  std::vector<MemberId> sources(members.size(), kNobody);
  for (size_t index = 0; index < members.size() && !deputies.empty(); ++index) {
    sources[index] = source_for(members[index], *deputies[index % deputies.size()], deputies);
  }
  const auto served_by = [&](MemberId source) {
    return static_cast<double>(std::ranges::count(sources, source));
  };
  // Those who are sent entries unasked get most of them twice.
  const double own_copies = 1 + served_by(replica_.id()) + 2 * served_by(kNobody);
  const double own_rate = own_bytes_per_second() * kFetchedShare / own_copies;
  double their_rate = kMostFetchedRate;
  for (const Contact* deputy : deputies) {
    const double share = bytes_in(deputy->profile.uplink_kbps) * kFetchedShare;
    their_rate =
        std::min(their_rate, share / std::max(served_by(deputy->id), 1.) - kEmptyAnswersRate);
  }
  // The rate never falls below the direct one, so that one must cost nobody over the direct share.
  const double least = direct_rate() * kFetchedShare / kDirectShare;
  if (busy && direct_rate() < kMostFetchedRate && their_rate > least &&
      (own_rate > least || had_deputies)) {
    fetched_rate_ = std::max(std::min(own_rate, their_rate), direct_rate());
  }
  for (size_t index = 0; index < members.size(); ++index) {
    replication_.set_source(members[index], fetched_rate_ > 0 ? sources[index] : kNobody);
  }
}

}  // namespace lanternhall::control
