#include "core/link/uplink_trains.h"

#include "core/link/messages.h"

namespace lanternhall::link {
namespace {

constexpr Duration kRecentlyHeard = 2s;
constexpr double kLeastNeedKbps = 1000;
constexpr Duration kTroubledFor = 10s;
constexpr double kHeadroom = 2;

constexpr size_t kFirstCheck = 40;
constexpr double kCheckGrowth = 2.5;
constexpr Duration kFirstClaimRest = 2s;
constexpr Duration kLongestClaimRest = 128s;
constexpr Duration kCheckPause = 500ms;
constexpr uint8_t kMostCheckTrains = 8;
constexpr double kRefutedBelow = 0.88;
constexpr double kFastestTimedKbps = 25'000;  // a faster train is over too soon to time well
constexpr double kRefutedShare = 0.96;
// A busy machine can slow any train, so a deeper cut waits for media to confirm it.
constexpr double kDeepestRefutation = 0.4;

constexpr std::array<uint8_t, flow::kTrainWireBytes> kPadding{};

// A train queues like anything else, so a link that has given trouble is measured no further than
// its own traffic needs.
uint32_t needed_kbps(const flow::Throttle& throttle) {
  return static_cast<uint32_t>(
      kHeadroom * std::max({kLeastNeedKbps, throttle.sent_kbps(), throttle.sent_at_cut_kbps()}));
}

}  // namespace

void UplinkTrains::send_if_due(uint32_t enough_kbps) {
  enough_kbps_ = enough_kbps;
  measure_uplink();
}

// A train to a housemate would measure the LAN.
bool UplinkTrains::is_outside(const Link& link) const {
  return !shares_address(identity_.details(), link.card.details);
}

// Chooses a member whose own link is unlikely to slow the train. Ties are broken at random, so that
// no one member gets all trains.
Link* UplinkTrains::choose_receiver(uint32_t kbps) {
  Link* best = nullptr;
  std::tuple<bool, Path, bool, bool, uint32_t, uint32_t, bool, uint64_t> best_rank;
  for (const auto& link : directory_.links()) {
    if (!directory_.in_touch(*link) || !sender_.may_time_trains(*link)) continue;
    const Contact& contact = directory_.contact(*link);
    const std::tuple rank(
        is_outside(*link), contact.path, !contact.profile.saves_data,
        contact.limit_kbps == kNoLimit && link->unanswered == 0, std::min(contact.limit_kbps, kbps),
        std::min(contact.profile.uplink_kbps, kbps),
        context_.now - contact.last_heard < kRecentlyHeard, context_.random.next());
    if (best != nullptr && rank < best_rank) continue;
    best = link.get();
    best_rank = rank;
  }
  return best;
}

bool UplinkTrains::checking_claim() const {
  return context_.config.uplink_kbps != 0 && !claim_.done && claim_.trains < kMostCheckTrains;
}

// After a collapse, short trains bring pictures back, but they may pass only because the bucket has
// refilled. So the claim is checked again.
void UplinkTrains::renew_claim_check() {
  const flow::Bottleneck& uplink = sender_.uplink();
  if (context_.config.uplink_kbps == 0 || checking_claim() || context_.now < claim_.next) return;
  const bool risen = uplink.footing.kbps() < uplink.throttle.rate().kbps * kRefutedBelow;
  if (risen && !uplink.throttle.congested() && !uplink.throttle.crowded())
    claim_ = {.first = false};
}

void UplinkTrains::measure_uplink() {
  const Time now = context_.now;
  flow::Bottleneck& uplink = sender_.uplink();
  if (soak_) return;
  if (timed_on_lan_ && std::ranges::any_of(directory_.links(), [&](const auto& link) {
        return directory_.in_touch(*link) && is_outside(*link);
      })) {
    uplink = flow::make_uplink(context_.config.uplink_kbps);
    claim_ = {};
    timed_on_lan_ = false;
  }
  if (uplink.soak_due(now, enough_kbps_)) begin_soak();
  if (soak_) return;
  const bool lags =
      identity_.details().profile.lag_ms > 0 && now - uplink.ascent.last_cut() < kTroubledFor;
  // If many members share one link, their trains would all come together, so no more is measured
  // than is needed.
  const bool wary = uplink.throttle.wary();
  const uint32_t enough_kbps = lags || wary ? needed_kbps(uplink.throttle) : enough_kbps_;
  auto shape = uplink.ascent.train_due(now, uplink.throttle,
                                       std::min(enough_kbps, uplink.footing.ceiling_kbps()));
  renew_claim_check();
  const bool checks = !shape && !wary && checking_claim() && now >= claim_.next;
  if (checks && claim_.trains == 0) {
    claim_.kbps = claim_.first ? context_.config.uplink_kbps : uplink.throttle.rate().kbps;
    claim_.shape = flow::TrainShape::to_prove(uplink.throttle.kbps());
    claim_.shape.cars = std::min(claim_.shape.cars, kFirstCheck);
  }
  if (checks) shape = claim_.shape;
  if (!shape) return;
  Link* link = choose_receiver(
      std::max(static_cast<uint32_t>(shape->proven_kbps()), uplink.throttle.kbps()));
  if (link == nullptr) return;
  const Contact& contact = directory_.contact(*link);
  timed_on_lan_ = !is_outside(*link) && (timed_on_lan_ || last_id_ == 0);
  if (const uint32_t its_kbps = contact.profile.downlink_kbps;
      its_kbps != 0 && shape->proven_kbps() > kHeadroom * its_kbps) {
    shape = flow::TrainShape::to_prove(kHeadroom * its_kbps);
  }
  if (!sender_.takes_padding(*link, shape->cars)) return;
  send(*link, *shape);
  claim_.awaited = checks;
  if (!checks) return uplink.ascent.on_train_sent(now, *shape, contact.round_trip, context_.random);
  ++claim_.trains;
  claim_.next = now + context_.random.jittered(kCheckPause) + contact.round_trip;
  // No home link's downlink is slower than its uplink, and most are several times faster.
  claim_.timed_up_to_kbps = link->route.direct() ? contact.profile.uplink_kbps * 2. : 0;
}

void UplinkTrains::send(Link& to, flow::TrainShape shape) {
  awaited_from_ = to.id;
  ++last_id_;
  for (size_t place = 0; place < shape.cars; ++place) {
    LinkMessage message(Kind::kCar, Priority::kTrain);
    Encoder{message}(Car{last_id_, static_cast<uint8_t>(place),
                         static_cast<uint8_t>(shape.cars - 1),
                         ByteView(kPadding).first(shape.car_bytes - Car::kOverheadBytes)});
    sender_.send(to, to.route, message);
  }
}

void UplinkTrains::on_result(Link& from, Reader& body) {
  const auto id = body.fixed<uint8_t>();
  const auto result = read_as<flow::TrainResult>(body);
  if (!body.ok()) return;
  if (soak_) return soak_->on_result(from.id, id, result);
  if (from.id != awaited_from_ || id != last_id_) return;
  awaited_from_ = kNobody;
  if (claim_.awaited) return check_claim(result.kbps);
  sender_.uplink().on_train(context_.now, result, context_.random);
  measure_uplink();
}

void UplinkTrains::check_claim(uint32_t kbps) {
  const double claimed_kbps = claim_.kbps;
  flow::Bottleneck& uplink = sender_.uplink();
  const bool outran = kbps >= kFastestTimedKbps;
  // A claim of that much explains such a train, until the link has collapsed once.
  const bool suspect = outran && (!claim_.first || claimed_kbps < kFastestTimedKbps);
  if (suspect && claim_.shape.cars < flow::kLongestTrain) {
    claim_.shape = flow::TrainShape::to_prove(claim_.shape.proven_kbps() * kCheckGrowth);
    claim_.next = context_.now;
    return;
  }
  // A deep bucket that has refilled passes the longest train, as it did before the collapse.
  if (suspect && !claim_.first) {
    uplink.footing.on_claim_outran(kbps);
    return end_claim_check();
  }
  if (outran || kbps >= kRefutedBelow * claimed_kbps) {
    claim_rest_ = {};
    uplink.footing.on_claim_confirmed(claim_.kbps);
    return end_claim_check();
  }
  claim_.fastest_kbps = std::max(claim_.fastest_kbps, kbps);
  // After a collapse, one slow train is reason enough to keep the lowered rate.
  if (!claim_.first) return end_claim_check();
  if (kbps >= claim_.timed_up_to_kbps || ++claim_.refutations < 2) return;
  end_claim_check();
  flow::Throttle& throttle = uplink.throttle;
  const auto found_kbps = static_cast<uint32_t>(
      std::max(claim_.fastest_kbps * kRefutedShare, claimed_kbps * kDeepestRefutation));
  throttle.set_rate(context_.now, {std::min(throttle.rate().kbps, found_kbps),
                                   std::min(throttle.rate().pace_kbps, found_kbps)});
  uplink.footing.on_collapse(found_kbps);
  uplink.ascent.settle(context_.now, context_.random);
}

void UplinkTrains::end_claim_check() {
  claim_.done = true;
  claim_.next = context_.now + claim_rest_;
  claim_rest_ = std::clamp(2 * claim_rest_, kFirstClaimRest, kLongestClaimRest);
}

// The nearest members are chosen, since they answer soonest, and so the least padding is under way
// when the bucket runs dry.
void UplinkTrains::begin_soak() {
  std::vector<const Link*> fit;
  for (const auto& link : directory_.links()) {
    if (!directory_.in_touch(*link) || !link->route.direct() || link->unanswered > 0) continue;
    // A browser that needs a blank frame for each datagram could never outlast a bucket.
    if (!sender_.takes_padding(*link, flow::Soak::kDeepestBucketBytes / flow::kTrainWireBytes))
      continue;
    const Contact& contact = directory_.contact(*link);
    const bool wide = contact.limit_kbps == kNoLimit && contact.profile.lag_ms == 0;
    if (wide && sender_.may_time_trains(*link) && (timed_on_lan_ || is_outside(*link)))
      fit.push_back(link.get());
  }
  if (fit.empty()) return;
  std::ranges::stable_sort(fit, {}, [this](const Link* link) {
    return std::tuple(link->profile().saves_data,
                      link->profile().uplink_kbps < flow::Footing::kModestKbps,
                      directory_.contact(*link).round_trip);
  });
  fit.resize(std::min(fit.size(), flow::Soak::kMostTimekeepers));
  std::vector<flow::Soak::Timekeeper> timekeepers;
  timekeepers.reserve(fit.size());
  for (const Link* link : fit) {
    timekeepers.push_back({link->id, directory_.contact(*link).round_trip});
  }
  soak_ = std::make_unique<flow::Soak>(context_.now, timekeepers,
                                       sender_.uplink().footing.train_kbps(), enough_kbps_);
  go_on_soaking();
}

void UplinkTrains::go_on_soaking() {
  const Time now = context_.now;
  sender_.uplink().padded_at = now;
  if (auto finding = soak_->finding(now)) {
    soak_.reset();
    awaited_from_ = kNobody;
    if (const uint32_t claim = context_.config.uplink_kbps; claim != 0) {
      finding->kbps = std::min(finding->kbps, claim);
    }
    return sender_.uplink().on_soak(now, *finding);
  }
  const std::optional<MemberId> to = soak_->take_turn(now, last_id_ + 1);
  Link* link = to ? directory_.current(*to) : nullptr;
  if (link != nullptr && sender_.takes_padding(*link, flow::Soak::kCars)) {
    send(*link, {flow::Soak::kCars});
  }
}

void UplinkTrains::on_timer() {
  receiver_.on_timer();
  if (soak_) go_on_soaking();
}

Time UplinkTrains::deadline() const {
  return std::min(receiver_.deadline(), soak_ ? soak_->deadline() : kNever);
}

}  // namespace lanternhall::link
