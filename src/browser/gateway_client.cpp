#include "browser/gateway_client.h"

namespace lanternhall::browser {
namespace {

constexpr Duration kOpenWithin = 8s;
// The waits are jittered, so that a restarted server does not get all its pages back at once.
constexpr Duration kFirstWait = 250ms;
constexpr uint32_t kDoublings = 4;
// A browser shows no pings, and takes minutes to notice a dead connection. But the rendezvous
// answers nearly every datagram.
constexpr uint32_t kDoubtAfterUnanswered = 3;
constexpr Duration kAnswerWithin = 4s;

}  // namespace

void GatewayClient::send(Time now, const gateway::Datagram& datagram) {
  if (state_ != State::kUp) return;
  socket_.send(server_, gateway::encode(datagram));
  if (++unanswered_ == kDoubtAfterUnanswered) deadline_ = now + kAnswerWithin;
}

void GatewayClient::send(const gateway::Signal& signal) {
  if (state_ == State::kUp) socket_.send(server_, gateway::encode(signal));
}

void GatewayClient::reconnect(Time now) {
  if (state_ != State::kClosed) socket_.close(server_);
  state_ = State::kOpening;
  deadline_ = now + kOpenWithin;
  socket_.open(server_, url_);
}

void GatewayClient::on_open() {
  socket_.send(server_, gateway::encode(gateway::Hello{.token = token_}));
}

void GatewayClient::on_closed(Time now) {
  state_ = State::kClosed;
  deadline_ = now + random_.jittered(kFirstWait * (1 << std::min(failures_++, kDoublings)));
}

std::optional<gateway::Message> GatewayClient::on_message(ByteView bytes) {
  const std::optional<gateway::Message> message = gateway::decode(bytes);
  if (!message) return std::nullopt;
  const auto* welcome = std::get_if<gateway::Welcome>(&*message);
  if (welcome != nullptr && welcome->version == gateway::kVersion) state_ = State::kUp;
  if (state_ == State::kUp) {
    failures_ = unanswered_ = 0;
    deadline_ = kNever;
  }
  return message;
}

void GatewayClient::on_timer(Time now) {
  if (now >= deadline_) reconnect(now);
}

}  // namespace lanternhall::browser
