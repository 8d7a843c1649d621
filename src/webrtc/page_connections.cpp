#include "webrtc/page_connections.h"

namespace lanternhall::webrtc {
namespace {

constexpr size_t kMostSourcesOfAPage = 16;

// As in RFC 7983. The rendezvous's kinds are in this range too, so the source must decide as well.
bool may_be_dtls(ByteView datagram) {
  return datagram.size() > 1 && datagram[0] >= 20 && datagram[0] < 64 && datagram[1] == 0xfe;
}

bool is_rtp_or_rtcp(ByteView datagram) { return !datagram.empty() && datagram[0] >> 6 == 2; }

}  // namespace

std::unique_ptr<gateway::End> PageConnections::open(Time /*now*/, const Address& /*address*/,
                                                    const Other& other) {
  const DtlsContext& dtls = dtls_ ? *dtls_ : dtls_.emplace();
  const gateway::ConnectionId id = next_id();
  const Secret secret = real_suite().derive(entropy_, "lanternhall 1 ice " + std::to_string(id));
  auto end = std::make_unique<NativeEnd>(id, driver_, ours_, dtls, secret);
  if (other.failures % 2 == 1) end->let_page_go_first();
  return end;
}

NativeEnd* PageConnections::end_at(const Address& source) {
  const auto found = sources_.find(source);
  return found == sources_.end() ? nullptr : end_of(found->second);
}

void PageConnections::add_source(const Address& source, gateway::ConnectionId id) {
  std::erase_if(sources_, [this](const auto& one) { return find(one.second) == nullptr; });
  const size_t count =
      std::ranges::count_if(sources_, [id](const auto& one) { return one.second == id; });
  if (count < kMostSourcesOfAPage) sources_[source] = id;
}

bool PageConnections::receive(Time now, const Address& from, ByteView datagram) {
  if (const std::optional<Check> check = read_check(datagram)) {
    NativeEnd* end = end_of(NativeEnd::named_in(*check));
    if (end != nullptr && end->on_check(from, *check) && end_at(from) != end)
      add_source(from, end->id());
    return true;
  }
  const bool is_answer = datagram.size() > 1 && datagram[0] == gateway::kBindingSuccess >> 8;
  NativeEnd* end = is_answer || may_be_dtls(datagram) ? end_at(from) : nullptr;
  if (end == nullptr) return false;
  if (is_answer) return true;
  end->on_dtls(now, from, datagram);
  if (end->is_closed()) {
    on_failed(end->id());
  } else if (end->is_up()) {
    on_connected(now, end->id());
  }
  return true;
}

// A page's ticket may come only after its handshake has ended.
void PageConnections::on_timer(Time now) {
  for (const auto& [address, other] : others()) {
    const auto* attempt = static_cast<const NativeEnd*>(other.attempt.get());
    if (attempt != nullptr && attempt->is_up()) on_connected(now, attempt->id());
  }
  Dialler::on_timer(now);
}

std::optional<PageConnections::Unwrapped> PageConnections::unwrap(const Address& from,
                                                                  ByteView packet,
                                                                  Srtp::Buffer& buffer) {
  NativeEnd* end = is_rtp_or_rtcp(packet) ? end_at(from) : nullptr;
  if (end == nullptr) return std::nullopt;
  const std::span<uint8_t> datagram = end->unwrap(from, packet, buffer);
  if (datagram.empty()) return Unwrapped{};
  return Unwrapped{on_received(end->id()).value_or(Address{}), datagram};
}

bool PageConnections::send(Time now, const Address& to, ByteView datagram, Cargo cargo) {
  auto* live = static_cast<NativeEnd*>(use(now, to));
  return live != nullptr && live->send(datagram, cargo);
}

void PageConnections::hang_up(Time now, const Address& page) {
  if (auto* live = static_cast<NativeEnd*>(use(now, page))) live->hang_up();
  close(page);
}

}  // namespace lanternhall::webrtc
