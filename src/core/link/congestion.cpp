#include "core/link/congestion.h"

#include "core/gateway/protocol.h"
#include "core/link/messages.h"

namespace lanternhall::link {
namespace {

constexpr Duration kFreshFor = 450ms;
constexpr Duration kOtherTrafficMemory = 1500ms;
constexpr double kStreamKbps = 100;
constexpr double kMostOfTheTraffic = 0.6;
constexpr Duration kHousematesEvery = 1s;
// Homes behind one carrier's NAT share an address too, but are further apart.
constexpr Duration kLanRoundTrip = 8ms;
constexpr Duration kWorthASecondWitness = 20ms;
constexpr Duration kWitnessCalledEvery = 200ms;
// A feedback report tells of the least delay over about this long.
constexpr Duration kFeedbackSpacing = 100ms;
constexpr Duration kPathForgottenAfter = 20s;
// Without feedback reports, the rate in a member's profile holds.
constexpr Duration kStatementLasts = 2s;
// An overflow of the uplink falls hardest on the child that is served last.
constexpr float kUnevenLoss = 0.2F;

// The queue that at least two thirds of the contacts see. The minimum would trust a contact whose
// first datagrams came through the queue, and which therefore does not see it.
Duration common_to(std::vector<Duration>& queues) {
  const auto third = queues.begin() + static_cast<ptrdiff_t>(queues.size() / 3);
  std::ranges::nth_element(queues, third);
  return std::max(*third, Duration{});
}

}  // namespace

Congestion::Congestion(Context& context, const Identity& identity, Directory& directory,
                       Sender& sender)
    : context_(context),
      identity_(identity),
      directory_(directory),
      sender_(sender),
      reviewed_at_(context.now - flow::Throttle::kReviewInterval),
      review_due_(context.now),
      housemates_due_(context.now) {
  revise_budget();
}

// Rates need some time between two reviews to be measured over.
void Congestion::on_surge() {
  if (!sender_.uplink().throttle.on_trial())
    review_due_ = reviewed_at_ + flow::Throttle::kReviewInterval / 4;
}

void Congestion::review() {
  const Time now = context_.now;
  const Duration span = now - std::exchange(reviewed_at_, now);
  other_.add(sender_.take_other_bytes());
  other_.sample(span, kOtherTrafficMemory);
  sender_.workload().set_capacity(context_.datagrams_per_second);
  sender_.downlink().beside_feed.sample(span, flow::Downlink::kMemory);
  const uint32_t arrived = sender_.downlink().gauge.bytes_arrived();
  received_.add(arrived - std::exchange(bytes_arrived_, arrived));
  received_.sample(span, flow::Downlink::kMemory);
  review_due_ = now + flow::Throttle::kReviewInterval;
  if (now >= housemates_due_) find_housemates();
  gather_witnesses();
  OwnQueues own = locate_queues();
  if (const Duration deep = deep_queue(); deep >= flow::kQueueThatLosesAudio) {
    own.up = std::max(own.up.value_or(deep), deep);
    own.up_delay = std::max(own.up_delay, deep);
  }
  if (const Duration queue = surge(); queue > Duration{}) {
    own.up = std::max(own.up.value_or(queue), queue);
    own.up_delay = std::max(own.up_delay, queue);
    own.surges = true;
  }
  sender_.downlink().queue = own.down;
  const flow::Throttle& uplink = sender_.uplink().throttle;
  // A queue that all members share does not count as this peer's lag, since moving a role elsewhere
  // would gain nothing.
  const bool certain = uplink.queue().certain() && !uplink.crowded();
  lag_.review(now, std::max({certain ? own.up_delay : own.up.value_or(Duration{}), own.down,
                             uplink.crowded() ? Duration{} : downlink_health_.repair_delay()}));
  review_bottlenecks(own);
  sender_.workload().review(span, uplink.sent_kbps());
  sender_.downlink().crowded = uplink.in_a_crowd();
  if (uplink.crowded()) sender_.downlink().gauge.on_crowd(now);
  downlink_health_.review(now, directory_, sender_.downlink().loss.share(0));
  revise_budget();
}

void Congestion::find_housemates() {
  housemates_due_ = context_.now + kHousematesEvery;
  const Details& ours = identity_.details();
  uint32_t housemates = 0;
  bool outsiders = false;
  for (const auto& link : directory_.links()) {
    if (!directory_.in_touch(*link)) continue;
    Contact& contact = directory_.contact(*link);
    const Address& route = link->route.address;
    const bool by_local_address =
        route.ip != link->card.details.outside.ip && !gateway::is_page(route);
    contact.housemate = link->route.direct() && shares_address(ours, link->card.details) &&
                        (by_local_address || contact.round_trip < kLanRoundTrip);
    housemates += contact.housemate ? 1 : 0;
    outsiders = outsiders || !contact.housemate;
    if (link->bottleneck && context_.now - link->last_used > kPathForgottenAfter) {
      link->bottleneck.reset();
      contact.congested = false;
    }
    if (contact.housemate) {
      link->follow(context_.now, {});
      if (const uint32_t kbps = contact.profile.downlink_kbps; kbps != 0) {
        sender_.downlink().gauge.on_housemates_limit(kbps);
      }
    } else if (context_.now - link->outflow.last_feedback() > kStatementLasts) {
      const uint32_t kbps =
          contact.profile.downlink_kbps != 0 ? contact.profile.downlink_kbps : kNoLimit;
      link->follow(context_.now, {kbps, kbps});
    }
    contact.limit_kbps = link->limit_kbps();
  }
  sharers_ = outsiders ? 1 + housemates : 1;
}

void Congestion::gather_witnesses() {
  const Time now = context_.now;
  witnesses_.clear();
  for (const Contact& contact : directory_.contacts()) {
    if (now - contact.last_heard > kFreshFor) continue;
    Link* link = directory_.current(contact.id);
    if (link == nullptr) continue;
    if (now - link->outflow.last_feedback() > kFreshFor) continue;
    witnesses_.push_back(
        {.link = link,
         .beyond_uplink = link->route.direct() && !contact.housemate,
         .streams = link->bottleneck && link->bottleneck->throttle.sent_kbps() >= kStreamKbps,
         .there = link->outflow.queue(),
         .back = link->inflow.queue(now).value_or(Duration{}),
         .outcomes = link->outflow.take_outcomes()});
  }
}

// Delay that shows both ways is a longer route, unless it comes with loss.
Congestion::OwnQueues Congestion::locate_queues() {
  // A stream's feedback reports are fresher and its least delay is better known, so two of them
  // outrank any number of contacts that get a datagram now and then.
  const auto qualifies = [](const Witness& one) { return one.beyond_uplink && one.there; };
  const bool streams_suffice = std::ranges::count_if(witnesses_, [&](const Witness& one) {
                                 return qualifies(one) && one.streams;
                               }) >= 2;
  const auto testifies = [&](const Witness& one) {
    return qualifies(one) && (one.streams || !streams_suffice);
  };
  size_t count = 0;
  bool unexplained = false;
  const auto common = [&](auto queue_of) {
    scratch_.clear();
    for (const Witness& witness : witnesses_) {
      if (testifies(witness)) scratch_.push_back(queue_of(witness));
    }
    return common_to(scratch_);
  };
  for (const Witness& witness : witnesses_) {
    if (!testifies(witness)) continue;
    ++count;
    unexplained = unexplained || std::max(*witness.there, witness.back) >= kWorthASecondWitness;
  }
  if (count == 0) return {};
  const bool called = context_.now - second_witness_called_ < kFreshFor;
  if (unexplained && (count == 1 || (count == 2 && called && !streams_suffice)))
    call_second_witness();
  if (count == 1 && directory_.contacts().size() > 1) return {.up = Duration{}};

  const auto short_of_receiver = [](const Witness& witness) {
    return *witness.there - witness.link->outflow.queue_at_receiver();
  };
  OwnQueues own{.up = common([&](const Witness& one) { return short_of_receiver(one) - one.back; }),
                .up_delay = common(short_of_receiver)};
  // One datagram that a stall has held looks like a queue, so only a stream can show that one
  // stands.
  std::optional<Duration> longest;
  bool streaming = false;
  for (const Witness& witness : witnesses_) {
    if (!witness.beyond_uplink || !witness.streams) continue;
    streaming = true;
    longest = std::max(longest, witness.there);
  }
  if (streaming) {
    own.up = std::min(own.up, longest);
    own.up_delay = std::min(own.up_delay, longest.value_or(Duration{}));
  }
  if (count > 1) own.down = common([](const Witness& one) { return one.back - *one.there; });
  return own;
}

// A deep queue spoils the evidence of it. Feedback reports come late, or the contacts take it for a
// stall, or they have never known the path without it. So one contact is believed, unless another's
// whole round trip is shorter than that queue.
Duration Congestion::deep_queue() const {
  Duration seen{};
  Duration shortest_trip = Duration::max();
  for (const Witness& one : witnesses_) {
    if (!one.beyond_uplink || !one.there) continue;
    seen = std::max(seen, *one.there - one.link->outflow.queue_at_receiver() - one.back);
    const Duration least = directory_.contact(*one.link).least_round_trip;
    if (least > Duration{}) shortest_trip = std::min(shortest_trip, least + *one.there + one.back);
  }
  return std::min(seen, shortest_trip);
}

// The contact that reports a surge has ruled out its own end. If the surge is only on that path,
// another contact's feedback report for a later datagram shows no queue.
Duration Congestion::surge() const {
  const Witness* longest = nullptr;
  for (const Witness& one : witnesses_) {
    if (!one.beyond_uplink || !one.link->outflow.surges() || one.back >= flow::Lag::kLate) continue;
    if (longest == nullptr || one.there > longest->there) longest = &one;
  }
  if (longest == nullptr) return {};
  // A contact that has been sent nothing since the queue formed cannot show that the trial has
  // drained it.
  const flow::Throttle& uplink = sender_.uplink().throttle;
  if (uplink.drains()) return longest->there.value_or(0us);
  if (uplink.queued_at() > longest->link->outflow.echoed_at() - kFeedbackSpacing) return {};
  const auto refutes = [&](const Witness& one) {
    return one.beyond_uplink && one.there && *one.there < flow::kOverflowDelay &&
           one.link->outflow.echoed_at() > longest->link->outflow.echoed_at() + kFeedbackSpacing;
  };
  return std::ranges::any_of(witnesses_, refutes) ? Duration{} : longest->there.value_or(0us);
}

// One path alone cannot show at which end its queue stands.
void Congestion::call_second_witness() {
  const Time now = context_.now;
  if (now - second_witness_called_ < kWitnessCalledEvery) return;
  const Contact* best = nullptr;
  std::tuple<bool, bool, bool, uint64_t> best_rank;
  for (const Contact& contact : directory_.contacts()) {
    if (contact.path != Path::kDirect || contact.housemate) continue;
    const bool heard = now - contact.last_heard <= kFreshFor;
    const bool answering = contact.id == second_witness_ && heard;
    const std::tuple rank(answering, !heard, contact.profile.lag_ms == 0, context_.random.next());
    if (best != nullptr && rank < best_rank) continue;
    best = &contact;
    best_rank = rank;
  }
  Link* link = best != nullptr ? directory_.current(best->id) : nullptr;
  if (link == nullptr) return;
  second_witness_ = link->id;
  second_witness_called_ = now;
  sender_.send(*link, link->route, LinkMessage(Kind::kFeedbackAsk));
}

flow::Evidence Congestion::path_evidence(const Witness& witness, const OwnQueues& own) {
  const Link& link = *witness.link;
  const Contact& contact = directory_.contact(link);
  flow::Evidence evidence{.round_trip = contact.round_trip,
                          .delivered_kbps = link.outflow.delivered_kbps(),
                          .outcomes = witness.outcomes,
                          .return_loss = contact.loss};
  if (!witness.there) return evidence;
  // Both ways of a relayed path share the relay's uplink.
  const Duration back = link.route.direct() ? witness.back : Duration{};
  const bool passes_uplink = !contact.housemate;
  evidence.queue = *witness.there - back - (passes_uplink ? own.up.value_or(Duration{}) : 0us);
  evidence.delay = *witness.there - (passes_uplink ? own.up_delay : 0us);
  return evidence;
}

// Loss on a path that has a queue of its own is blamed on that path, unless the paths that carry
// most of the traffic all have one.
flow::Evidence Congestion::uplink_evidence(const OwnQueues& own) {
  flow::Evidence all{.queue = own.up, .delay = own.up_delay, .surges = own.surges};
  flow::Outcomes elsewhere;
  double elsewhere_kbps = 0;
  double streamed_kbps = 0;
  double feed_kbps = received_.kbps();
  float streams = 0;
  for (const Witness& witness : witnesses_) {
    if (!witness.beyond_uplink) continue;
    const flow::Evidence path = path_evidence(witness, own);
    all.others_crowded = all.others_crowded || witness.link->outflow.crowded();
    all.round_trip = std::max(all.round_trip, path.round_trip);
    if (!witness.streams) {
      trickled_.add(path.outcomes.bytes);
      all.outcomes += path.outcomes;
      continue;
    }
    const flow::Throttle& throttle = witness.link->bottleneck->throttle;
    const bool its_own = path.delay >= flow::kOverflowDelay || throttle.on_trial();
    (its_own ? elsewhere : all.outcomes) += path.outcomes;
    elsewhere_kbps += its_own ? throttle.sent_kbps() : 0;
    streamed_kbps += throttle.sent_kbps();
    feed_kbps = std::max(feed_kbps, throttle.sent_kbps());
    all.delivered_kbps += path.delivered_kbps;
    all.return_loss += (path.return_loss - all.return_loss) / ++streams;
  }
  if (streams > 2 && elsewhere_kbps > streamed_kbps * kMostOfTheTraffic) all.outcomes += elsewhere;
  all.call_kbps = feed_kbps * static_cast<double>(directory_.contacts().size());
  if (streams == 0) all.excused_loss = 1;
  trickled_.sample(flow::Throttle::kReviewInterval, 3 * flow::Throttle::kReviewInterval);
  all.delivered_kbps += trickled_.kbps();
  return all;
}

void Congestion::review_bottlenecks(const OwnQueues& own) {
  const Time now = context_.now;
  flow::Bottleneck& uplink = sender_.uplink();
  float least_loss = 1;
  for (const Witness& witness : witnesses_) {
    if (!witness.beyond_uplink || !witness.streams) continue;
    least_loss = std::min(least_loss, witness.link->bottleneck->throttle.loss().recent());
  }
  const flow::Evidence all = uplink_evidence(own);
  uplink.review(now, all, context_.random);

  for (const Witness& witness : witnesses_) {
    const auto& bottleneck = witness.link->bottleneck;
    if (!bottleneck) continue;
    flow::Evidence path = path_evidence(witness, own);
    if (witness.beyond_uplink && path.delay < flow::kOverflowDelay) {
      path.excused_loss = least_loss + kUnevenLoss;
    }
    Contact& contact = directory_.contact(*witness.link);
    if (uplink.throttle.on_trial() && !contact.housemate) {
      bottleneck->throttle.rest(now);
    } else {
      // A queue on its downlink is the contact's to deal with.
      const Duration its_own = witness.link->outflow.queue_at_receiver();
      if (path.queue) *path.queue -= its_own;
      path.delay -= its_own;
      bottleneck->review(now, path);
    }
    contact.limit_kbps = witness.link->limit_kbps();
    contact.congested = is_congested(witness);
  }
}

bool Congestion::is_congested(const Witness& witness) {
  const Time now = context_.now;
  const Contact& contact = directory_.contact(*witness.link);
  flow::PathLimit& path = *witness.link->bottleneck;
  const flow::Throttle& uplink = sender_.uplink().throttle;
  const bool crowd = (uplink.in_a_crowd() || uplink.crowded()) && !contact.housemate;
  const bool timed = contact.least_round_trip > Duration{};
  path.overflow.review(
      now, witness.outcomes, timed ? contact.round_trip - contact.least_round_trip : Duration{},
      crowd || path.throttle.queue().certain() || witness.link->stated.queue > 0us);
  // What a full relay drops looks like random loss, and redundancy would fill it further.
  const Link* relay = directory_.current(witness.link->route.relay);
  const bool choked = uplink.choked() && !contact.housemate;
  return crowd || choked || path.congested() || path.overflow.overflowing(now) ||
         (relay != nullptr && is_thin_relay(relay->profile()));
}

void Congestion::revise_budget() {
  const flow::Throttle& uplink = sender_.uplink().throttle;
  budget_ = {.kbps = uplink.kbps() / sharers_,
             .room_kbps = sender_.uplink().room_kbps() / sharers_,
             .other_kbps = static_cast<uint32_t>(other_.kbps()),
             .loss = uplink.loss().random(),
             .nearly_full = uplink.nearly_full(),
             .congested = uplink.congested(),
             .drains = uplink.drains(),
             .crowded = uplink.crowded(),
             .wary = uplink.wary(),
             .deaf = downlink_health_.deaf() && !uplink.crowded(),
             .hears_late = downlink_health_.late() && !uplink.crowded()};
  budget_.kbps = std::min(budget_.kbps, sender_.workload().kbps());
  // A phone's processor is full long before a fast link is, and then all that it relays is late.
  constexpr uint32_t kMostRoomOfALastResortKbps = 8000;
  if (context_.last_resort)
    budget_.room_kbps = std::min(budget_.room_kbps, kMostRoomOfALastResortKbps);
  // A feed has 6 kbit for each datagram that it costs, and half the processor is left for repairs.
  constexpr uint32_t kKbitForEachDatagram = 3;
  if (const uint32_t datagrams = context_.datagrams_per_second; datagrams > 0)
    budget_.room_kbps = std::min(budget_.room_kbps, kKbitForEachDatagram * datagrams);
}

}  // namespace lanternhall::link
