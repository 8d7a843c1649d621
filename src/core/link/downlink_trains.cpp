#include "core/link/downlink_trains.h"

#include "core/link/messages.h"

namespace lanternhall::link {
namespace {

constexpr Duration kLasts = 60ms;
constexpr size_t kFewestCars = 8;
constexpr size_t kMostCars = 48;
constexpr size_t kLeastCarBytes = 200;
constexpr size_t kMostCarBytes = 1160;
constexpr Duration kEndsAfter = 60ms;
constexpr Duration kAnswerTime = 200ms;
constexpr uint8_t kMostUnanswered = 3;
constexpr float kLossOfAFlood = 0.3F;
// Answers may take one part in so many of the uplink.
constexpr int kShareOfUplink = 10;
constexpr Duration kAnswerBurst = kShareOfUplink * kLasts;

struct Ask {
  uint8_t id = 0;
  uint8_t cars = 0;
  uint16_t car_bytes = 0;  // on the wire

  static void fields(auto& self, auto& codec) {
    codec(self.id, self.cars, self.car_bytes);
    codec.require(self.cars >= kFewestCars && self.cars <= kMostCars &&
                  self.car_bytes >= kLeastCarBytes && self.car_bytes <= kMostCarBytes);
  }
};

struct Car {
  uint8_t id = 0;
  uint8_t place = 0;
  uint8_t cars = 0;
  ByteView padding;

  static void fields(auto& self, auto& codec) {
    codec(self.id, self.place, self.cars);
    codec.rest(self.padding);
  }
};

uint32_t number_of(MemberId member) { return static_cast<uint32_t>(member); }

size_t bytes_lasting(double kbps) { return static_cast<size_t>(kbps * to_ms(kLasts) / 8); }

}  // namespace

// The fastest take turns, since any one member's own link may have slowed its train. Each peer
// begins at its own id, so that no member is asked by all.
Link* DownlinkTrains::choose_sender() {
  Link* best = nullptr;
  std::tuple<bool, bool, uint32_t, uint32_t> best_rank;
  for (const auto& link : directory_.links()) {
    if (!directory_.in_touch(*link) || !link->route.direct() || link->unanswered > 0) continue;
    const Contact& contact = directory_.contact(*link);
    const Profile& profile = contact.profile;
    if (shares_address(identity_.details(), link->card.details) ||
        !sender_.may_time_trains(*link) || !gauge().can_learn_from(profile.uplink_kbps))
      continue;
    const std::tuple rank(profile.lag_ms == 0, link->id != last_sender_,
                          std::min(profile.uplink_kbps, 2 * flow::DownlinkGauge::kAmpleKbps),
                          number_of(last_sender_) - number_of(link->id));
    if (best != nullptr && rank < best_rank) continue;
    best = link.get();
    best_rank = rank;
  }
  return best;
}

void DownlinkTrains::ask_if_due() {
  const Time now = context_.now;
  if (awaited_ || !gauge().sounding_due(now)) return;
  if (unanswered_ > 0 && sender_.downlink().loss.share(0) >= kLossOfAFlood) {
    unanswered_ = 0;
    return gauge().on_sounding_drowned(now);
  }
  Link* link = unanswered_ < kMostUnanswered ? choose_sender() : nullptr;
  if (link == nullptr) {
    unanswered_ = 0;
    return gauge().do_without_sounding(now);
  }
  const size_t bytes = bytes_lasting(gauge().expected_kbps());
  const size_t car_bytes = std::clamp(bytes / kFewestCars, kLeastCarBytes, kMostCarBytes);
  const size_t cars = std::clamp(bytes / car_bytes, kFewestCars, kMostCars);
  const Contact& contact = directory_.contact(*link);
  awaited_ = {link->id, contact.profile.uplink_kbps, now + contact.round_trip + kAnswerTime};
  last_sender_ = link->id;
  LinkMessage message(Kind::kDownlinkTrainAsk);
  Encoder{message}(Ask{++last_id_, static_cast<uint8_t>(cars), static_cast<uint16_t>(car_bytes)});
  sender_.send(*link, link->route, message);
}

void DownlinkTrains::on_ask(Link& from, Reader& body) {
  const auto ask = read_as<Ask>(body);
  const flow::Throttle& uplink = sender_.uplink().throttle;
  if (!body.ok() || !from.route.direct() || uplink.congested()) return;
  const size_t cars = std::min<size_t>(ask.cars, bytes_lasting(uplink.kbps()) / ask.car_bytes);
  const Duration length{cars * ask.car_bytes * 8000 / uplink.kbps()};
  if (cars < kFewestCars || !answers_.take(context_.now, kShareOfUplink * length, kAnswerBurst)) {
    return;
  }
  if (!sender_.takes_padding(from, cars)) return;
  for (size_t place = 0; place < cars; ++place) {
    LinkMessage message(Kind::kDownlinkCar, Priority::kTrain);
    Encoder{message}(Car{ask.id, static_cast<uint8_t>(place), static_cast<uint8_t>(cars)});
    const size_t used = ip_and_udp_bytes(from.route.address) + Sender::kSealBytes + message.size();
    std::ranges::fill(message.extend(ask.car_bytes - used), 0);
    sender_.send(from, from.route, message);
  }
}

void DownlinkTrains::on_car(const Link& from, Reader& body) {
  const auto car = read_as<Car>(body);
  if (!body.ok() || !awaited_ || awaited_->from != from.id || car.id != last_id_) return;
  awaited_->last = {context_.now, gauge().bytes_arrived()};
  if (awaited_->cars++ == 0) awaited_->first = awaited_->last;
  awaited_->arrived_share = 1. * awaited_->cars / std::max<size_t>(car.cars, awaited_->cars);
  awaited_->ends = context_.now + kEndsAfter;
  if (awaited_->cars >= car.cars) on_timer();
}

void DownlinkTrains::on_timer() {
  const std::optional<Awaited> train = std::exchange(awaited_, std::nullopt);
  if (train && train->cars >= kFewestCars / 2) {
    unanswered_ = 0;
    gauge().on_sounding(context_.now, {.bytes = train->last.total_bytes - train->first.total_bytes,
                                       .lasted = train->last.at - train->first.at,
                                       .sent_kbps = train->uplink_kbps * train->arrived_share});
  } else if (train && train->cars > 0 && unanswered_ > 0 &&
             sender_.downlink().loss.share(0) >= kLossOfAFlood / 2) {
    // The train was sent and lost, since a full queue drops far more of a train than of other
    // traffic.
    unanswered_ = 0;
    gauge().on_sounding_drowned(context_.now);
  } else {
    ++unanswered_;
  }
  ask_if_due();
}

}  // namespace lanternhall::link
