#include "core/media/uplink_probe.h"

#include "core/media/messages.h"
#include "core/media/room.h"

namespace lanternhall::media {
namespace {

constexpr size_t kPaddingBytes = 1100;
constexpr size_t kWireBytes = kPaddingBytes + kLinkOverheadBytes;
// At the present figure. It fits an access queue, and lasts long enough to time at twice the rate.
constexpr Duration kTrainLength = 50ms;
constexpr size_t kShortestTrain = 8;
constexpr size_t kLongestTrain = 64;
constexpr uint32_t kFewestArrivals = 4;
constexpr Duration kTrainEndsAfter = 60ms;
constexpr Duration kTimingError = 2ms;
constexpr size_t kMaxTrains = 32;
constexpr int kResultCopies = 2;

constexpr Duration kFirstRetry = 1s;
constexpr Duration kShortestPause = 4s;
constexpr Duration kLongestPause = 32s;

}  // namespace

void UplinkProbe::send_if_due(MemberId neighbour) {
  if (context_.now < next_ || !uplink_.may_be_faster()) return;
  const Contact* contact = transport_.find(neighbour);
  if (contact == nullptr || contact->path != Path::kDirect) return;

  Message message(Channel::kMedia);
  message.fixed(MessageType::kProbe);
  message.fixed(++id_);
  std::ranges::fill(message.extend(kPaddingBytes), 0);
  const auto fitting = static_cast<size_t>(uplink_.kbps() * to_ms(kTrainLength) / 8 / kWireBytes);
  for (size_t left = std::clamp(fitting, kShortestTrain, kLongestTrain); left > 0; --left) {
    transport_.send(neighbour, message);
    uplink_.charge(context_.now, kWireBytes);
  }
  awaiting_result_ = true;
  if (uplink_.measured()) pause_ = std::min(2 * pause_, kLongestPause);
  next_ = context_.now + context_.random.jittered(uplink_.measured() ? pause_ : kFirstRetry);
}

void UplinkProbe::on_uplink_lowered() {
  awaiting_result_ = false;
  next_ = context_.now + context_.random.jittered(pause_);
}

void UplinkProbe::on_result(Reader& body) {
  const auto id = body.fixed<uint8_t>();
  const auto kbps = static_cast<uint32_t>(body.varint_up_to(UINT32_MAX));
  if (!body.ok() || id != id_ || !awaiting_result_) return;
  awaiting_result_ = false;
  const uint32_t before = uplink_.kbps();
  uplink_.on_probe_result(kbps);
  if (uplink_.kbps() > before + before / 2) {
    next_ = context_.now;  // a longer train may find more
    pause_ = kShortestPause;
  }
}

void UplinkProbe::on_train_datagram(MemberId from, Reader& body) {
  const auto id = body.fixed<uint8_t>();
  if (body.rest().size() != kPaddingBytes) return body.fail();
  auto train = std::ranges::find(trains_, from, &Train::from);
  if (train == trains_.end()) {
    if (trains_.size() == kMaxTrains) return;
    train = trains_.insert(train, {.from = from, .id = id, .first = context_.now});
  }
  if (train->id != id) return;
  ++train->arrivals;
  train->last = context_.now;
}

void UplinkProbe::answer_finished_trains() {
  std::erase_if(trains_, [this](const Train& train) {
    if (context_.now < train.last + kTrainEndsAfter) return false;
    if (train.arrivals < kFewestArrivals) return true;
    const double bits = static_cast<double>(train.arrivals - 1) * kWireBytes * 8;
    Message message(Channel::kMedia);
    message.fixed(MessageType::kProbeResult);
    message.fixed(train.id);
    message.varint(static_cast<uint32_t>(bits / to_ms(train.last - train.first + kTimingError)));
    for (int copy = 0; copy < kResultCopies; ++copy) transport_.send(train.from, message);
    return true;
  });
}

Time UplinkProbe::deadline() const {
  Time due = kNever;
  for (const Train& train : trains_) due = std::min(due, train.last + kTrainEndsAfter);
  return due;
}

}  // namespace lanternhall::media
