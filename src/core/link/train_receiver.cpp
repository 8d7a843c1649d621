#include "core/link/train_receiver.h"

#include "core/link/messages.h"

namespace lanternhall::link {
namespace {

constexpr Duration kTrainEndsAfter = 60ms;
constexpr Duration kStragglersWithin = 8ms;
constexpr size_t kMostTimed = 32;
constexpr int kResultCopies = 2;

}  // namespace

void TrainReceiver::on_car(const Link& from, Reader& body) {
  const auto car = read_as<Car>(body);
  const size_t bytes = car.padding.size() + Car::kOverheadBytes;
  if (bytes < flow::kLeastCarBytes || bytes > flow::kTrainWireBytes) return body.fail();
  auto timed = std::ranges::find(timed_, from.id, &Timed::from);
  if (timed == timed_.end()) {
    if (timed_.size() == kMostTimed) return;
    timed = timed_.insert(timed, {from.id, car.train, flow::TrainTimer(bytes)});
  } else if (static_cast<int8_t>(car.train - timed->id) > 0) {
    tell(*timed);
    *timed = {from.id, car.train, flow::TrainTimer(bytes)};
  }
  if (timed->id != car.train) return;
  timed->timer.add(context_.now, car.place);
  timed->last_came = timed->last_came || car.place == car.last_place;
  timed->ends = context_.now + (timed->last_came ? kStragglersWithin : kTrainEndsAfter);
  if (timed->timer.arrivals() > car.last_place) tell(*timed);
}

void TrainReceiver::tell(Timed& timed) {
  Link* link = directory_.current(timed.from);
  if (std::exchange(timed.told, true) || link == nullptr || !timed.timer.has_result()) return;
  LinkMessage message(Kind::kTrainResult);
  Encoder{message}(timed.id, timed.timer.result());
  for (int copy = 0; copy < kResultCopies; ++copy) sender_.send(*link, link->route, message);
}

void TrainReceiver::on_timer() {
  std::erase_if(timed_, [this](Timed& timed) {
    if (context_.now < timed.ends) return false;
    tell(timed);
    return true;
  });
}

Time TrainReceiver::deadline() const {
  Time due = kNever;
  for (const Timed& timed : timed_) due = std::min(due, timed.ends);
  return due;
}

}  // namespace lanternhall::link
