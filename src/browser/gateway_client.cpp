#include "browser/gateway_client.h"

#include <utility>

namespace lanternhall::browser {
namespace {

constexpr Duration kOpenWithin = 8s;
constexpr size_t kMostWaiting = 4;
// The rendezvous answers nearly every datagram, so a few without an answer call for a ping.
constexpr uint32_t kPingAfterUnanswered = 3;
// Nobody answers a signal to a member who is gone, so a signal calls for one only after a silence.
constexpr Duration kPingWithSignalAfter = 5s;
constexpr Duration kAnswerWithin = 4s;

struct BackOff {
  Duration first;
  Duration longest;
  double spread = 0;  // each wait is within this share of its mean, either way
};

constexpr BackOff kUrgently{250ms, 4s, 0.25};
// At its full load a server has about 220,000 sockets, and its eight cores can open about 16,000 a
// second. After a restart, these waits bring them back at 9,000 a second.
constexpr BackOff kAtLeisure{15s, 32s, 0.8};

}  // namespace

void GatewayClient::set_need(Time now, Need need) {
  if (need_ == Need::kNone && need != Need::kNone) {
    needed_since_ = now;
    if (!is_failing()) wait_factor_ = 2 * random_.unit() - 1;
  }
  need_ = need;
  if (need == Need::kNone) close();
}

// A page that only stands by is spread out even before its first attempt, since that follows
// another server's death.
Time GatewayClient::next_attempt() const {
  if (need_ == Need::kNone) return kNever;
  if (!is_failing() && need_ != Need::kStandby) return kLongAgo;
  const auto [first, longest, spread] = need_ == Need::kUrgent ? kUrgently : kAtLeisure;
  const uint32_t doublings = std::clamp(failures_, 1U, 8U) - 1;
  const Duration mean = std::min(first * (1 << doublings), longest);
  return (is_failing() ? failed_at_ : needed_since_) + scaled(mean, 1 + spread * wait_factor_);
}

Time GatewayClient::deadline() const {
  return state_ == State::kClosed ? next_attempt() : std::min(ping_at_, give_up_at_);
}

void GatewayClient::on_timer(Time now) {
  if (now < deadline()) return;
  if (state_ == State::kClosed) return open(now);
  if (now < give_up_at_) return ping(now);
  close();
  on_closed(now);
}

void GatewayClient::open(Time now) {
  state_ = State::kOpening;
  ping_at_ = kNever;
  give_up_at_ = now + kOpenWithin;
  socket_.open(server_, url_);
}

void GatewayClient::close() {
  waiting_.clear();
  if (std::exchange(state_, State::kClosed) != State::kClosed) socket_.close(server_);
}

void GatewayClient::reconnect(Time now) {
  close();
  if (need_ != Need::kNone) open(now);
}

void GatewayClient::ping(Time now) {
  if (give_up_at_ != kNever) return;
  socket_.send(server_, gateway::encode(gateway::Ping{}));
  ping_at_ = kNever;
  give_up_at_ = now + kAnswerWithin;
}

void GatewayClient::send(Time now, const gateway::Datagram& datagram) {
  if (state_ == State::kOpening) {
    if (waiting_.size() == kMostWaiting) waiting_.pop_front();
    waiting_.push_back(gateway::encode(datagram));
  }
  if (state_ != State::kUp) return;
  socket_.send(server_, gateway::encode(datagram));
  if (++unanswered_ >= kPingAfterUnanswered) ping(now);
}

void GatewayClient::send(Time now, const gateway::Signal& signal) {
  if (state_ != State::kUp) return;
  socket_.send(server_, gateway::encode(signal));
  if (now - heard_at_ >= kPingWithSignalAfter) ping(now);
}

void GatewayClient::on_open() {
  socket_.send(server_, gateway::encode(gateway::Hello{.token = token_}));
}

void GatewayClient::on_closed(Time now) {
  state_ = State::kClosed;
  waiting_.clear();
  ++failures_;
  failed_at_ = now;
  wait_factor_ = 2 * random_.unit() - 1;
}

std::optional<gateway::Message> GatewayClient::on_message(Time now, ByteView bytes) {
  const std::optional<gateway::Message> message = gateway::decode(bytes);
  if (!message) return std::nullopt;
  const auto* welcome = std::get_if<gateway::Welcome>(&*message);
  if (welcome != nullptr && welcome->version == gateway::kVersion) state_ = State::kUp;
  if (state_ != State::kUp) return message;
  failures_ = unanswered_ = 0;
  heard_at_ = now;
  ping_at_ = now + gateway::kPingEvery - random_.between({}, 1s);
  give_up_at_ = kNever;
  for (const Bytes& each : std::exchange(waiting_, {})) socket_.send(server_, each);
  return message;
}

}  // namespace lanternhall::browser
