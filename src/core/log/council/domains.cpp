#include "core/log/council/domains.h"

#include <utility>

namespace lanternhall::control {
namespace {

// Reports to one host begin at the first pace, and slow down to the second.
constexpr Duration kQuickestReports = 2s;
constexpr Duration kSlowestReports = 32s;
constexpr int kLeastChangeMs = 5;

uint16_t tag_of(MemberId member) { return static_cast<uint16_t>(member); }

Distances measure(const Transport& transport) {
  Distances distances;
  for (const Contact* neighbour : transport.neighbours()) {
    const Contact& contact = *neighbour;
    if (contact.least_round_trip == Duration{} || distances.members.full()) {
      continue;
    }
    const auto ms = std::clamp<Duration::rep>(contact.least_round_trip / 1ms, 1, UINT8_MAX);
    distances.members.push_back({tag_of(contact.id), static_cast<uint8_t>(ms)});
  }
  return distances;
}

// 0 if it is not known.
int ms_to(uint16_t tag, const Distances& distances) {
  const auto* found = std::ranges::find(distances.members, tag, &Distances::To::tag);
  return found == distances.members.end() ? 0 : found->ms;
}

}  // namespace

void DistanceReporter::poll(Alarm& alarm) {
  if (!replica_.context.config.region.empty() || replica_.leader.id() == kNobody) return;
  if (std::exchange(told_, replica_.leader.id()) != replica_.leader.id()) {
    interval_ = kQuickestReports;
    due_ = replica_.now() + replica_.context.random.between({}, interval_);
  }
  if (replica_.now() >= due_) {
    replica_.post.send(told_, measure(replica_.transport));
    due_ = replica_.now() + interval_;
    interval_ = std::min(2 * interval_, kSlowestReports);
  }
  alarm.no_later_than(due_);
}

Domains::Domains(Replica& replica)
    : replica_(replica), next_guess_(replica.now() + kQuickestReports) {}

// Each estimate of the domains differs a little by chance, so a small change in the distances does
// not cause a new one.
void Domains::on_distances(MemberId from, const Distances& distances) {
  if (!replica_.ledger().roster().find(from)) return;
  Distances& known = reports_[from];
  if (std::ranges::any_of(distances.members, [&](const Distances::To& to) {
        return std::abs(to.ms - ms_to(to.tag, known)) >= kLeastChangeMs;
      })) {
    known = distances;
    changed_ = true;
  }
}

void Domains::review() {
  if (!sampler_ && changed_ && infers() && replica_.now() >= next_guess_) begin_guessing();
  if (!sampler_ || !sampler_->advance()) return;
  guessed_.clear();
  for (size_t site = 0; site < sampled_.size(); ++site) {
    guessed_[sampled_[site]] = sampler_->domains()[site];
  }
  sampler_.reset();
  // The cost of a guess grows with the square of the call.
  next_guess_ = replica_.now() +
                2 * (replica_.transport.is_large_call() ? kSlowestReports : kQuickestReports);
}

void Domains::begin_guessing() {
  const Transport& transport = replica_.transport;
  const Roster& roster = replica_.ledger().roster();
  std::erase_if(reports_, [&](const auto& report) { return !roster.find(report.first); });
  // A member that has not reported yet is assumed to state its region if this peer does.
  const bool stated = !replica_.context.config.region.empty();
  std::vector<DomainSampler::Site> sites{{transport.self().profile.region, stated}};
  sampled_ = {replica_.id()};
  for (const Contact& contact : transport.contacts()) {
    if (!roster.find(contact.id)) continue;
    sites.push_back({contact.profile.region, stated && !reports_.contains(contact.id)});
    sampled_.push_back(contact.id);
  }
  for (DomainSampler::Site& site : sites) site.round_trips_ms.resize(sites.size());
  std::map<uint16_t, size_t> site_of;
  for (size_t site = 0; site < sites.size(); ++site) site_of[tag_of(sampled_[site])] = site;
  const auto take = [&](size_t from, const Distances& distances) {
    for (const Distances::To& distance : distances.members) {
      const auto site = site_of.find(distance.tag);
      if (site == site_of.end()) continue;
      const size_t to = site->second;
      const auto ms = static_cast<float>(distance.ms);
      float& least = sites[from].round_trips_ms[to];
      if (ms > 0 && (least == 0 || ms < least)) sites[to].round_trips_ms[from] = least = ms;
    }
  };
  take(0, measure(transport));
  for (size_t site = 1; site < sites.size(); ++site) {
    if (const auto report = reports_.find(sampled_[site]); report != reports_.end()) {
      take(site, report->second);
    }
  }
  sampler_.emplace(std::move(sites), replica_.context.random.next());
  changed_ = false;
}

// A newcomer is most likely in the largest domain.
std::vector<size_t> Domains::label(std::span<const Contact* const> members) const {
  if (!known()) return {};
  std::vector<Domain> seen;
  std::vector<size_t> labels;
  for (const Contact* member : members) {
    const Domain domain = of(*member);
    const auto same = std::ranges::find_if(
        seen, [&](const Domain& other) { return 2 * together(domain, other) > 1; });
    labels.push_back(same - seen.begin());
    if (same == seen.end()) seen.push_back(domain);
  }
  return labels;
}

Domain Domains::of(const Contact& member) const {
  Domain domain{};
  if (!infers()) domain.fill(member.profile.region);
  const auto guess = guessed_.find(member.id);
  return guess == guessed_.end() ? domain : guess->second;
}

}  // namespace lanternhall::control
