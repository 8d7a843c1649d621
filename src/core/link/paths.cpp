#include "core/link/paths.h"

#include <utility>

namespace lanternhall::link {
namespace {

// One exchange serves both ends. With its retries it fits twice into a NAT's usual 30 s.
constexpr Duration kKeepalive = 11500ms;
// A member that is sent to but not heard is probed after this long. A relayed path is doubted
// sooner, since the relay can fail too.
constexpr Duration kDoubtDirectAfter = 1500ms;
constexpr Duration kDoubtStreamAfter = 500ms;
constexpr Duration kDoubtRelayedAfter = 250ms;
// The root of a large call answers no report, and could neither answer nor relay a probe for each.
constexpr Duration kDoubtInALargeCallAfter = 3500ms;
// Up to the root and down again, both ways.
constexpr Duration kAnswerTimeAlongTree = 600ms;
constexpr Duration kInUseFor = 1s;

// Counts of unanswered probes.
constexpr uint8_t kSearchAfter = 3;
constexpr uint8_t kBackOffAfter = 5;
constexpr uint8_t kLostAfter = 8;
constexpr uint8_t kStrangerTries = 12;

constexpr Duration kPressStrangerFor = 6s;
constexpr Duration kLostAfterSilence = 3s;
constexpr Duration kDroppedAfterSilence = 5min;
// A member that has left may still be heard for this long. It counts as having come back only if it
// is heard after that.
constexpr Duration kLeavingTakes = 3s;
constexpr Duration kUnmeasuredAnswerTime = 120ms;
constexpr Duration kShortestAnswerTime = 50ms;
constexpr Duration kTimeToDial = 400ms;
constexpr Duration kLongestRoundTrip = 3s;
// Two samples that agree on a change this large are believed. Two that the same stall has delayed
// begin or end less than kSamplesApart apart, and count as one.
constexpr Duration kRoundTripLeap = 100ms;
constexpr Duration kSamplesApart = 20ms;
// Retries slow down with the silence, between these.
constexpr Duration kEarlyRetryCap = 1s;
constexpr Duration kLateRetryCap = 8s;

// The route in use gives way to another after the first of these silences. A direct route gives way
// to a relay only after the second.
constexpr Duration kRouteYieldsAfter = 100ms;
constexpr Duration kDirectYieldsAfter = 500ms;
constexpr Duration kRelayLiveFor = 120ms;
constexpr uint8_t kPunches = 6;
constexpr size_t kEnoughRelays = 3;

// Keeps a newcomer's greetings under about 250 kbit/s.
constexpr Duration kProbeCost = 4ms;
constexpr Duration kSearchCost = 16ms;
constexpr Duration kProbeBurst = 160ms;
// The root of a large call may probe this many times faster, since it may have to greet a hundred
// newcomers a second.
constexpr int kRootIsFaster = 8;
constexpr Duration kSpreadDetailsEach = 30ms;
// Between tries of a link that nothing uses, for each member beyond a small call's.
constexpr Duration kIdleRetryEach = 50ms;
constexpr int kLinksOfASmallCall = 12;

bool follows_tree(const Directory& directory, const Link& link) {
  return (!link.route.direct() || !link.route.known()) && directory.routes_along_tree();
}

}  // namespace

void Paths::schedule(Link& link, Time due) {
  link.probe_due = std::min(due, carrier_.probe_due(link));
  alarm_.no_later_than(link.probe_due);
}

// Links in use go first, then those that have waited longest.
Link* Paths::most_pressing() {
  const Time now = context_.now;
  const auto rank = [&](const Link& link) { return std::pair(!in_use(link), link.due()); };
  alarm_.clear();
  Link* first = nullptr;
  for (const auto& link : directory_.links()) {
    alarm_.no_later_than(link->due());
    if (link->due() <= now && (first == nullptr || rank(*link) < rank(*first))) {
      first = link.get();
    }
  }
  return first;
}

void Paths::on_timer() {
  while (Link* link = most_pressing()) {
    if (may_rest(*link)) {
      rest(*link);
      continue;
    }
    if (sender_.clear_at(nullptr, priority_) > context_.now) return;
    Duration cost = searching(*link) ? kSearchCost : kProbeCost;
    if (context_.place.is_root && directory_.is_large()) cost /= kRootIsFaster;
    if (!pace_.take(context_.now, cost, kProbeBurst)) return;
    if (!give_up(*link)) probe(*link);
  }
}

bool Paths::searching(const Link& link) const {
  if (!directory_.in_touch(link)) return true;
  if (link.route.direct() || directory_.routes_along_tree()) return link.unanswered >= kSearchAfter;
  return link.unanswered > 0 || link.doubt_due != kNever;
}

bool Paths::give_up(Link& link) {
  if (link.stage != Stage::kCurrent) {
    if (link.unanswered < kStrangerTries) return false;
    link.probe_due = link.doubt_due = kNever;
    if (link.stage == Stage::kStranger) directory_.drop(link);
    return true;
  }
  Contact& contact = directory_.contact(link);
  const Duration silence = context_.now - std::max(contact.last_heard, link.woken_at);
  if (context_.now - silence < link.forgotten_at + kLeavingTakes && silence >= kInUseFor) {
    directory_.forget(link.id);
    return true;
  }
  if (link.unanswered < kLostAfter) return false;
  if (silence >= kLostAfterSilence) contact.path = Path::kNone;
  if (silence < kDroppedAfterSilence || link.unanswered < 2 * kLostAfter) return false;
  directory_.forget(link.id);
  return true;
}

void Paths::probe(Link& link) {
  const bool search = searching(link);
  const Probe ask{.stamp = stamp()};
  if (link.route.known()) send_probe(link, link.route, ask);
  if (search || !link.route.direct()) try_directly(link, link.route.address);
  const bool first_try = link.unanswered == 0;
  // Both ends are dialling already, and their tickets go by the rendezvous.
  const bool meets_at_door = link.stage == Stage::kStranger && !in_use(link) &&
                             directory_.is_crowded() &&
                             context_.now - link.listed_at < Demand::kLasts;
  if (search && !meets_at_door &&
      !(first_try && !link.route.known() && link.profile().nat == Nat::kOpen)) {
    // The introducer is sure to know the link, but must not end up carrying every relayed path.
    const bool introduced = first_try && !link.route.known() && link.introducer != kNobody &&
                            (directory_.contacts().size() < kEnoughRelays ||
                             (directory_.is_large() && context_.place.source == kNobody));
    const MemberId relay =
        introduced && !directory_.routes_along_tree() ? link.introducer : sender_.pick_relay(link);
    if (relay != kNobody) send_probe(link, {.relay = relay}, ask);
  }
  carrier_.on_progress(link, Carrier::Progress::kTried);
  if (link.unanswered < UINT8_MAX) ++link.unanswered;
  link.last_probed = context_.now;
  link.asked_since = std::min(link.asked_since, context_.now);
  link.doubt_due = kNever;
  schedule(link, context_.now + retry_wait(link));
}

void Paths::try_directly(Link& link, const Address& except) {
  const bool is_spare = link.stage == Stage::kCurrent && link.route.direct();
  if ((!is_spare && !directory_.is_in_demand(link)) || !dials_.admit(link)) return;
  link.demand.sought = true;
  for (const Address& address : carrier_.connect(link)) {
    if (address != except) send_probe(link, {address}, {.stamp = stamp()});
  }
}

void Paths::on_up(Link& link, const Address& address) {
  sender_.workload().charge_connection(context_.now);
  link.demand.sought = true;
  link.demand.until = std::max(link.demand.until, context_.now + kInUseFor);
  greet(link, {address});
  search(link, answer_time(link));
}

void Paths::on_down(const Address& address) {
  for (const auto& link : directory_.links()) {
    if (link->stage != Stage::kCurrent || link->route != Route{address}) continue;
    if (directory_.is_on_demand(*link) && !directory_.needs_direct(*link)) {
      on_closed(*link);
      continue;
    }
    directory_.contact(*link).path = Path::kNone;
    hasten(*link, context_.now);
    do_without(link->id);
  }
}

void Paths::send_probe(Link& link, const Route& route, Probe probe) {
  const std::optional<uint8_t> hops =
      route.direct() ? carrier_.probe_hops(link, route.address) : kAllTheWay;
  if (!hops) return;
  const bool may_not_know_us =
      probe.echo == 0 && (!link.session.has_received() || link.unanswered >= kSearchAfter);
  probe.your_version = link.card.details.version;
  probe.contacts_digest = directory_.contacts_digest();
  if (link.told_version < identity_.details().version && !may_not_know_us) {
    probe.details = identity_.details();
  }
  // Only a routine probe waits for room in the pacer. The first probe of a round may use all the
  // room and go to a stale address, and the others must still follow.
  const bool routine = probe.echo == 0 && route == link.route;
  LinkMessage message(Kind::kProbe, routine ? priority_ : Priority::kControl);
  Encoder{message}(probe);
  const bool needs_direct = directory_.needs_direct(link);
  if (probe.stamp != 0) link.demand.told = needs_direct;
  if (directory_.is_on_demand(link))
    Encoder{message}(DemandNote{needs_direct, static_cast<uint32_t>(directory_.members()),
                                directory_.crowd_seen()});
  sender_.send(link, route, message,
               may_not_know_us ? Sender::Wrapping::kHello : Sender::Wrapping::kPlain, *hops);
  if (const Bytes& proof = directory_.guests().own_unban; may_not_know_us && !proof.empty()) {
    LinkMessage unban(Kind::kUnban);
    unban.blob(proof);
    sender_.send(link, route, unban, Sender::Wrapping::kPlain, *hops);
  }
  if (link.stage != Stage::kStranger || probe.echo != 0 || *hops != kAllTheWay) return;
  Message early(Channel::kLog);
  if (listener_.write_early_message(link.id, link.introducer == kNobody, early)) {
    sender_.send(link, route, early, Sender::Wrapping::kHello);
  }
}

Duration Paths::answer_time(const Link& link) {
  if (link.stage != Stage::kCurrent || !link.measured) return kUnmeasuredAnswerTime;
  const Contact& contact = directory_.contact(link);
  return std::max(kShortestAnswerTime, contact.round_trip + 4 * contact.round_trip_spread);
}

// The two legs of a relayed route are kept open anyway.
Duration Paths::keepalive(const Link& link) const {
  return can_meet(identity_.details().profile, link.profile()) ? kKeepalive : 2 * kKeepalive;
}

Duration Paths::retry_wait(const Link& link) {
  const int doublings = std::clamp(link.unanswered - kBackOffAfter, 0, 8);
  const Duration silence = context_.now - std::max(link.route_heard, link.since);
  // Once one answer is overdue, a long path must not put off finding that the member is lost.
  const bool in_doubt =
      link.stage == Stage::kCurrent && link.unanswered > 1 && link.unanswered <= kLostAfter;
  // A large call always has some members who have died lately, and its root calls on them all.
  const Duration slowed = silence / (context_.place.is_root && directory_.is_large() ? 2 : 10);
  const Duration cap =
      in_doubt ? kLostAfterSilence / kLostAfter : std::clamp(slowed, kEarlyRetryCap, kLateRetryCap);
  // A page's connection is made without probes. They would only load the member who relays them.
  const bool is_dialled = is_with_page(link) && (!link.route.direct() || !link.route.known());
  const Duration wait = std::max(
      {std::min(answer_time(link) * (1 << doublings), cap), is_dialled ? kTimeToDial : Duration{},
       follows_tree(directory_, link) ? kAnswerTimeAlongTree : Duration{}});
  return context_.random.jittered(in_use(link) ? wait : std::max(wait, idle_retry_wait()));
}

// In a large call, everyone probes a member at once. If that fills its downlink, they must not
// keep it full by trying again.
Duration Paths::idle_retry_wait() const {
  const auto links = static_cast<int>(directory_.links().size());
  return std::min(kIdleRetryEach * (links - kLinksOfASmallCall), kEarlyRetryCap);
}

bool Paths::is_with_page(const Link& link) const {
  return link.profile().page || identity_.details().profile.page;
}

bool Paths::in_use(const Link& link) const { return context_.now - link.last_used <= kInUseFor; }

// A link's next probe may have been put off while nothing needed the link, so it is brought
// forward.
void Paths::take_into_use(Link& link) {
  const bool put_off = !in_use(link) && link.unanswered > 0 && idle_retry_wait() > Duration{};
  link.last_used = context_.now;
  if (put_off && link.probe_due != kNever) hasten(link, link.last_probed + retry_wait(link));
}

void Paths::on_used(Link& link) {
  const Time now = context_.now;
  const bool streaming = now - link.last_used < kDoubtStreamAfter / 2;
  take_into_use(link);
  if (link.rests()) [[unlikely]] {
    wake(link);
    // An orphan cannot wait to find that the relay is dead too, or that its card has yet to arrive.
    if (context_.place.source == kNobody) alarm_.no_later_than(link.doubt_due = now);
  }
  if (!link.route.direct()) follow_live_relay(link);
  // A direct path that was down may be back, and a stream should not wait for the next keepalive.
  if (!link.route.direct() && streaming && now - link.last_probed >= kInUseFor &&
      directory_.is_in_demand(link) && can_meet(identity_.details().profile, link.profile())) {
    hasten(link, now);
  }
  Duration patience = streaming ? kDoubtStreamAfter : kDoubtDirectAfter;
  if (!link.route.direct()) patience = kDoubtRelayedAfter;
  if ((link.id == context_.place.source && !streaming && directory_.is_large()) ||
      follows_tree(directory_, link)) {
    patience = kDoubtInALargeCallAfter;
  }
  if (now - std::max(link.route_heard, link.last_probed) < patience) return;
  // Most messages are answered, which makes the probe needless.
  link.doubt_due = std::min(link.doubt_due, now + answer_time(link));
  alarm_.no_later_than(link.doubt_due);
}

// A newcomer can do nothing until it meets the host, so a few lost greetings must not slow it.
void Paths::on_wanted(Link& link) {
  take_into_use(link);
  if (link.stage == Stage::kStranger && link.probe_due == kNever && directory_.is_on_demand(link))
    search(link);
  if (link.stage == Stage::kStranger && context_.now - link.since < kPressStrangerFor) {
    link.unanswered = std::min(link.unanswered, kBackOffAfter);
  }
}

// If only NATs prevent a direct path, any member that both ends can reach will do as a relay. So a
// relay that has gone quiet is replaced, without a probe, by one that is being heard, such as this
// peer's parent.
void Paths::follow_live_relay(Link& link) {
  if (directory_.routes_along_tree()) {
    const MemberId next = sender_.tree_routes().next_hop(link.id);
    if (next != kNobody) link.route.relay = next;
    return;
  }
  const Time live_since = context_.now - kRelayLiveFor;
  const Link* relay = directory_.current(link.route.relay);
  if (relay != nullptr && relay->route_heard >= live_since) return;
  if (can_meet(identity_.details().profile, link.profile())) return;
  const Contact* best = nullptr;
  for (const Contact& contact : directory_.contacts()) {
    if (contact.last_heard >= live_since && contact.path == Path::kDirect &&
        sender_.is_linked(contact, link) &&
        (best == nullptr || contact.profile.uplink_kbps > best->profile.uplink_kbps)) {
      best = &contact;
    }
  }
  if (best != nullptr) link.route.relay = best->id;
}

void Paths::on_heard(Link& link, const Route& route) {
  const Time now = context_.now;
  const bool lost = !directory_.in_touch(link);
  if (!route.direct() && directory_.routes_along_tree()) [[unlikely]] {
    sender_.tree_routes().learn(link.id, route.relay);
    if (!link.route.direct() && !link.rests()) link.route = route;
  }
  if (route != link.route || lost) [[unlikely]] {
    const Duration silence = now - link.route_heard;
    if (route.direct()) link.hint = route.address;
    const bool same_kind = route.direct() == link.route.direct();
    // From a relay to a direct route takes an answer, which shows that it works both ways.
    // A member that sends more than probes through a relay has stopped hearing this peer directly.
    const Time trusted_at = link.after_probe ? link.route_heard : link.answered_at;
    const bool yields = same_kind ? silence >= kRouteYieldsAfter
                                  : !route.direct() && now - trusted_at >= kDirectYieldsAfter;
    if (!lost && !yields && (!link.rests() || route.direct())) return;
    adopt(link, route);
  }
  link.route_heard = now;
  link.doubt_due = kNever;
}

void Paths::adopt(Link& link, const Route& route) {
  const Path path = route.direct() ? Path::kDirect : Path::kRelayed;
  Contact& contact = directory_.contact(link);
  if (contact.path != path) {
    link.measured = false;
    link.punches_left = route.direct() ? 0 : kPunches;
  }
  contact.path = path;
  contact.least_round_trip = {};
  link.route = route;
  link.route_heard = link.answered_at = context_.now;
  link.asked_since = kNever;
  link.unanswered = 0;
  schedule(link, context_.now + retry_wait(link));
}

std::optional<Time> Paths::asked_at(const Probe& probe) const {
  if (probe.echo == 0 || probe.echo > stamp()) return std::nullopt;
  return started_ + Duration(probe.echo - 1);
}

void Paths::on_probe(Link& link, const Route& route, const Probe& probe) {
  if (link.rests()) wake(link);
  link.told_version = probe.your_version;
  newest_answered_ask_ = std::max(newest_answered_ask_, asked_at(probe).value_or(kLongAgo));
  carrier_.on_progress(link,
                       route.direct() ? Carrier::Progress::kMet : Carrier::Progress::kIntroduced);
  if (link.stage == Stage::kCurrent) {
    if (const std::optional<Time> asked = asked_at(probe)) {
      on_answer(link, route, *asked);
    } else if (route == link.route && link.measured && link.unanswered == 0 &&
               link.told_version == identity_.details().version) {
      schedule(link, context_.now + context_.random.jittered(keepalive(link)));
    }
  } else if (link.probe_due == kNever || link.unanswered > kBackOffAfter) {
    link.unanswered = 0;
    schedule(link, context_.now + retry_wait(link));
  }
  if (link.stage != Stage::kCurrent) link.route = route;
  if (probe.stamp != 0) answer(link, route, probe);
}

void Paths::answer(Link& link, const Route& route, const Probe& probe) {
  const bool better_route = route.direct() && !link.route.direct();
  const bool curious = link.stage != Stage::kCurrent || !link.measured || better_route;
  const bool opens_exchange = probe.echo == 0;
  send_probe(link, route,
             {.stamp = curious && opens_exchange ? stamp() : 0,
              .echo = probe.stamp,
              .seen_at = route.address});
  // The other end is punching at this moment too.
  if (!route.direct() && opens_exchange) try_directly(link, {});
}

void Paths::on_answer(Link& link, const Route& route, Time asked) {
  const bool better = route.direct() && !link.route.direct();
  if (better || (route != link.route && link.unanswered >= kLostAfter)) adopt(link, route);
  if (route != link.route) return;
  link.unanswered = 0;
  link.answered_at = context_.now;
  link.asked_since = kNever;
  sample_round_trip(link, context_.now - asked);
  Duration wait = keepalive(link);
  if (link.told_version < identity_.details().version) wait = kInUseFor;
  if (link.punches_left > 0 && !follows_tree(directory_, link) && directory_.is_in_demand(link) &&
      can_meet(identity_.details().profile, link.profile())) {
    wait = kShortestAnswerTime * (1 << (kPunches - link.punches_left--));
    // A page's ticket repeats by itself.
    if (is_with_page(link)) wait = Demand::kDialTakes;
  }
  schedule(link, context_.now + context_.random.jittered(wait));
}

// As in RFC 6298, which alone would take dozens of samples to follow a change of route.
void Paths::sample_round_trip(Link& link, Duration round_trip) {
  if (round_trip < Duration{} || round_trip > kLongestRoundTrip) return;
  Contact& contact = directory_.contact(link);
  if (link.route.direct() &&
      (contact.least_round_trip == Duration{} || round_trip < contact.least_round_trip)) {
    contact.least_round_trip = std::max<Duration>(round_trip, 1us);
  }
  const Duration error = round_trip - contact.round_trip;
  const Duration step = round_trip - std::exchange(link.last_sample, round_trip);
  const Time last_sampled = std::exchange(link.sampled_at, context_.now);
  const bool apart = context_.now - last_sampled >= kSamplesApart;
  const bool began_apart =
      context_.now - last_sampled - step >= std::max(kSamplesApart, 2 * abs(step));
  const bool leap =
      link.measured && apart && began_apart && abs(error) > std::max(kRoundTripLeap, 4 * abs(step));
  // One sample can raise the estimate only so far. A pause delays many answers by seconds, and a
  // quiet link would get no later samples to undo that.
  const Duration most = std::max(kRoundTripLeap, contact.round_trip);
  const Duration believed = leap || last_sampled == kLongAgo ? error : std::min(error, most);
  if (!std::exchange(link.measured, true) || leap) {
    contact.round_trip += believed;
    contact.round_trip_spread =
        leap ? std::max(abs(step), round_trip / 16) : contact.round_trip / 4;
  } else if (apart || error <= most) {
    contact.round_trip_spread += (abs(believed) - contact.round_trip_spread) / 4;
    contact.round_trip += believed / 8;
  }
}

void Paths::watch(Link& link) {
  if (link.probe_due != kNever) return;
  link.unanswered = 0;
  schedule(link, context_.now + kShortestAnswerTime);
}

void Paths::greet(Link& link, const Route& route) {
  if (route.direct()) carrier_.on_progress(link, Carrier::Progress::kMet);
  send_probe(link, route, {.stamp = stamp()});
  watch(link);
}

void Paths::search(Link& link, Duration wait) {
  if (link.stage == Stage::kBanned) return;
  if (link.rests()) wake(link);
  if (context_.now - link.last_probed < kShortestAnswerTime) return;
  const bool known_to_it = link.session.has_received();
  link.unanswered = known_to_it ? kSearchAfter : 0;
  link.punches_left = link.route.direct() ? 0 : kPunches;
  hasten(link, context_.now + wait);
}

void Paths::search_all() {
  for (const auto& link : directory_.links()) {
    if (link->stage == Stage::kCurrent && link->route_heard < context_.now && !link->rests())
      search(*link);
  }
}

void Paths::do_without(MemberId relay) {
  for (const auto& link : directory_.links()) {
    if (link->stage == Stage::kCurrent && link->route.relay == relay) search(*link);
  }
}

void Paths::retry_unanswered() {
  for (const auto& link : directory_.links()) {
    if (link->probe_due != kNever && link->unanswered >= kSearchAfter) search(*link);
  }
}

// A member without a NAT hears this peer even from a new address.
void Paths::sound_out() {
  Link* best = nullptr;
  const auto rank = [](const Link& link) {
    return std::tuple(link.unanswered > 0, link.profile().nat != Nat::kOpen, link.last_probed);
  };
  for (const auto& link : directory_.links()) {
    if (link->stage != Stage::kCurrent || !link->route.direct()) continue;
    if (best == nullptr || rank(*link) < rank(*best)) best = link.get();
  }
  if (best != nullptr) hasten(*best, context_.now);
}

void Paths::check_on(Link& link) {
  if (context_.now - link.route_heard >= kDoubtDirectAfter) probe_now(link);
}

void Paths::on_sought(Link& link) {
  const Time heard_us_at = std::max(link.answered_at, link.outflow.last_feedback());
  if (context_.now - heard_us_at >= Link::kDeafAfter) probe_now(link);
}

bool Paths::is_heard_by_none() const {
  bool has_links = false;
  for (const auto& link : directory_.links()) {
    if (!directory_.in_touch(*link) || link->rests()) continue;
    if (!link->is_deaf_to_us(context_.now)) return false;
    has_links = true;
  }
  return has_links;
}

void Paths::spread_details() {
  const Place& place = context_.place;
  const auto awake = std::ssize(directory_.contacts()) -
                     std::ranges::count_if(directory_.links(), [](const auto& link) {
                       return link->stage == Stage::kCurrent && link->rests();
                     });
  const Duration over = kSpreadDetailsEach * static_cast<int>(awake);
  for (const auto& link : directory_.links()) {
    if (!directory_.in_touch(*link) || link->rests()) continue;
    if (follows_tree(directory_, *link) && link->id != place.root) continue;
    // All have a link to the root of a large call, but the tree brings them its card.
    if (place.is_root && directory_.is_large() && link->route.direct() &&
        std::ranges::count(place.children, link->id) == 0) {
      continue;
    }
    const Duration within = in_use(*link) ? kSpreadDetailsEach : over;
    hasten(*link, context_.now + context_.random.between({}, within));
  }
}

void Paths::need_direct(Link& link) {
  const Time now = context_.now;
  const bool is_new = std::exchange(link.demand.until, now + Demand::kLasts) <= now;
  if (!is_new || !directory_.is_on_demand(link)) return;
  if (directory_.in_touch(link) && link.route.direct()) return tell_demand(link);
  link.demand.unmet_since = now;
  search(link);
}

void Paths::tell_demand(Link& link) {
  const bool needs_direct = directory_.needs_direct(link);
  if (link.rests()) {
    if (needs_direct) search(link);
  } else if (link.demand.told != needs_direct && link.unanswered == 0) {
    hasten(link, context_.now);
  }
}

void Paths::close(Link& link) {
  for (int copy = 0; copy < 3; ++copy) sender_.send(link, link.route, LinkMessage(Kind::kClose));
  carrier_.disconnect(link);
  on_closed(link);
}

// The carrier may be the caller of this function, so it is told only at the next review.
void Paths::on_closed(Link& link) {
  link.demand.there = false;
  link.demand.sought = true;
  rest(link);
  if (!may_rest(link)) search(link);
  do_without(link.id);
}

bool Paths::may_rest(const Link& link) const {
  return !directory_.is_in_demand(link) && !link.route.direct() && directory_.in_touch(link) &&
         !in_use(link) && directory_.is_listed(link) && link.id != context_.place.source;
}

void Paths::rest(Link& link) {
  Contact& contact = directory_.contact(link);
  const bool was_relayed = std::exchange(contact.path, Path::kRelayed) == Path::kRelayed;
  contact.least_round_trip = {};
  link.route = {.relay = link.id};
  link.measured = false;
  link.unanswered = 0;
  link.probe_due = link.doubt_due = link.asked_since = kNever;
  contact.message_bytes = Sender::largest_whole_message(link);
  if (!was_relayed) contact.connectable = is_connectable(link);
}

void Paths::wake(Link& link) {
  const MemberId relay = sender_.pick_relay(link);
  if (relay != kNobody) link.route = {.relay = relay};
  if (link.probe_due == kNever) link.woken_at = context_.now;
  hasten(link, context_.now + 2 * kInUseFor);
}

bool Paths::is_connectable(const Link& link) const {
  return directory_.is_on_demand(link) && directory_.in_touch(link) && !link.route.direct() &&
         can_meet(identity_.details().profile, link.profile());
}

bool Paths::is_called_in_vain(const Link& link) const {
  return in_use(link) && link.unanswered > kSearchAfter;
}

}  // namespace lanternhall::link
