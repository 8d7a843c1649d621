#include "network.h"

namespace lanternhall::roofline {
namespace {

using scenario::Action;

// A silence means death once loss would explain it less often than this.
constexpr double kFalseAlarmEvery = 900'000;
constexpr double kLeastLoss = 1e-3;
constexpr double kClaimTakes = 50;

double independent(const scenario::Loss& loss) { return loss.burst_ms > 0 ? 0 : loss.share; }

bool has_bursts(const scenario::Loss& loss) { return loss.burst_ms > 0 && loss.share > 0; }

double longest_burst(const scenario::Loss& loss) {
  if (!has_bursts(loss)) return 0;
  return loss.burst_ms * std::log(kFalseAlarmEvery * loss.share / loss.burst_ms);
}

}  // namespace

Network::Network(const scenario::CallPlan& plan, const Window& window, const Design& design,
                 Random& random)
    : window_(window), design_(design), random_(random) {
  const scenario::Scenario& scenario = plan.scenario();
  const auto has_struck = [&](const scenario::Incident& incident, Action action) {
    return incident.action == action && 1000 * incident.at_s <= window.opens &&
           incident.group.value_or(plan.id().group) == plan.id().group;
  };
  for (const scenario::Incident& incident : scenario.incidents) {
    if (has_struck(incident, Action::kImpair) && incident.who == scenario::Who::kAll &&
        1000 * (incident.at_s + incident.for_s.low) > window.opens) {
      extra_ = incident.impairment.loss;
    }
  }
  for (scenario::NodeId node = 0; node < plan.founders(); ++node) add(plan, plan.draw_member(node));
  for (const scenario::Incident& incident : scenario.incidents) {
    if (has_struck(incident, Action::kJoin)) add_newcomers(plan, incident);
  }
  std::ranges::stable_sort(members_, std::greater{}, [](const Member& m) { return m.up.rate(); });

  delay_.assign(members_.size(), Times(members_.size()));
  for (int a = 0; a < size(); ++a) {
    for (int b = 0; b < a; ++b) {
      const bool near = members_[a].region == members_[b].region;
      const double backbone =
          (near ? scenario.rtt_same_region_ms : scenario.rtt_cross_region_ms).draw(random);
      delay_[a][b] = delay_[b][a] = members_[a].delay + members_[b].delay + backbone / 2;
    }
  }
}

void Network::add_newcomers(const scenario::CallPlan& plan, const scenario::Incident& join) {
  if (!random_.chance(join.share)) return;
  for (uint32_t added = 0; added < join.count; ++added) {
    const auto node = static_cast<scenario::NodeId>(size());
    add(plan, join.link ? plan.draw_member(node, *join.link) : plan.draw_member(node));
  }
}

void Network::add(const scenario::CallPlan& plan, const scenario::MemberPlan& drawn) {
  const scenario::LinkKind& link = plan.scenario().links[drawn.link];
  Member member{.up = Line(link.up_kbps, 1000 * link.burst_kb, link.trace_up.get(), random_),
                .down = Line(link.down_kbps, 0, link.trace_down.get(), random_),
                .region = drawn.region,
                .camera = plan.has_camera(static_cast<scenario::NodeId>(size())),
                .delay = link.delay_ms,
                .jitter = link.jitter_ms,
                .loss = independent(link.loss)};
  const double spacing = kAudioEvery / design_.copies;
  const double loss = std::max(independent(extra_) + member.loss, kLeastLoss);
  member.silence =
      member.jitter + std::max({spacing * std::log(spacing / kFalseAlarmEvery) / std::log(loss),
                                longest_burst(link.loss), longest_burst(extra_)});
  const double cover = design_.cover ? member.silence + kClaimTakes : kNever;
  for (double time = window_.from(); link.stalls_per_min > 0;) {
    time += exponential(random_, 60'000 / link.stalls_per_min);
    if (time >= window_.until()) break;
    const double length = link.stall_ms.draw(random_);
    member.stalls.emplace_back(time, time + length);
    member.covered_stalls.emplace_back(time, time + std::min(length, cover));
  }
  add_bursts(link.loss, member.bursts_up);
  add_bursts(extra_, member.bursts_up);
  add_bursts(link.loss, member.bursts_down);
  members_.push_back(std::move(member));
}

void Network::add_bursts(const scenario::Loss& loss, Spans& spans) {
  for (double time = window_.from(); has_bursts(loss) && time < window_.until();) {
    const double begins =
        time + exponential(random_, loss.burst_ms * (1 - loss.share) / loss.share);
    time = begins + exponential(random_, loss.burst_ms);
    spans.emplace_back(begins, time);
  }
  std::ranges::sort(spans);
}

bool Network::is_lost(int a, int b, double sent) const {
  const double arrives = sent + delay_[a][b];
  // Short of certain, so that a sender that insists gets through in the end.
  const double loss = independent(extra_) + members_[a].loss + members_[b].loss;
  return random_.chance(std::min(loss, 0.99)) || after(members_[a].bursts_up, sent) > sent ||
         after(members_[b].bursts_down, arrives) > arrives;
}

double Network::trip(int a, int b) const {
  const double leaving = members_[a].jitter * random_.unit();
  return delay_[a][b] + leaving + members_[b].jitter * random_.unit();
}

}  // namespace lanternhall::roofline
