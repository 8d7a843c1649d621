#include "webrtc/srtp.h"

#include <srtp2/srtp.h>

#include <algorithm>
#include <mutex>

#include "core/gateway/ticket.h"
#include "webrtc/big_endian.h"

namespace lanternhall::webrtc {
namespace {

constexpr size_t kHeaderBytes = 12;
constexpr size_t kSsrcAt = 8;
constexpr uint32_t kVersionAndPcmu = 0x8000'0000;
constexpr uint32_t kSamplesOfAFrame = 80;

srtp_t session_for(const SrtpKey& key, srtp_ssrc_type_t direction) {
  auto master = std::bit_cast<std::array<uint8_t, sizeof key>>(key);
  srtp_policy_t policy{};
  srtp_crypto_policy_set_aes_gcm_128_16_auth(&policy.rtp);
  srtp_crypto_policy_set_aes_gcm_128_16_auth(&policy.rtcp);
  policy.ssrc.type = direction;
  policy.key = master.data();
  policy.window_size = 1024;
  srtp_t session = nullptr;
  return srtp_create(&session, &policy) == srtp_err_status_ok ? session : nullptr;
}

}  // namespace

void Srtp::Free::operator()(srtp_ctx_t_* session) const { srtp_dealloc(session); }

std::optional<Srtp> Srtp::make(const SrtpKeys& keys) {
  // It also fails if the application has called it before, so its result shows nothing.
  static std::once_flag once;
  std::call_once(once, srtp_init);
  Session sending(session_for(keys.sending, ssrc_any_outbound));
  Session receiving(session_for(keys.receiving, ssrc_any_inbound));
  if (!sending || !receiving) return std::nullopt;
  return Srtp(std::move(sending), std::move(receiving));
}

ByteView Srtp::wrap(ByteView datagram, Buffer& buffer) {
  Writer out(std::span(buffer.data(), buffer.size() - SRTP_MAX_TRAILER_LEN));
  ++sent_;
  out.fixed(big_endian(kVersionAndPcmu | (sent_ & UINT16_MAX)));
  out.fixed(big_endian(sent_ * kSamplesOfAFrame));
  out.fixed(big_endian(kSsrc));
  out.raw(datagram);
  auto size = static_cast<int>(out.size());
  if (srtp_protect(sending_.get(), buffer.data(), &size) != srtp_err_status_ok) return {};
  return {buffer.data(), static_cast<size_t>(size)};
}

std::span<uint8_t> Srtp::unwrap(ByteView packet, Buffer& buffer) {
  // RTCP has other numbers where PCMU has its 0.
  if (packet.size() < kHeaderBytes || packet.size() > buffer.size() || (packet[1] & 0x7f) != 0)
    return {};
  // libsrtp keeps state for each SSRC that it has seen.
  const auto ssrc = Reader(packet.subspan(kSsrcAt)).fixed<uint32_t>();
  const bool is_new = std::ranges::count(tracks_, ssrc) == 0;
  if (is_new && tracks_.size() == gateway::Ticket::kMaxTracks) return {};
  std::ranges::copy(packet, buffer.begin());
  auto size = static_cast<int>(packet.size());
  if (srtp_unprotect(receiving_.get(), buffer.data(), &size) != srtp_err_status_ok) return {};
  if (is_new) tracks_.push_back(ssrc);
  return payload_of({buffer.data(), static_cast<size_t>(size)});
}

std::span<uint8_t> payload_of(std::span<uint8_t> packet) {
  Reader in(packet);
  const auto flags = in.fixed<uint8_t>();
  in.raw(kHeaderBytes - 1 + size_t{4} * (flags & 0x0f));
  if ((flags & 0x10) != 0) {
    const auto extension = in.fixed<std::array<uint8_t, 4>>();
    in.raw(size_t{4} * (extension[2] << 8 | extension[3]));
  }
  const size_t padding = (flags & 0x20) != 0 ? packet.back() : 0;
  if (padding > in.remaining()) return {};
  return packet.last(in.remaining()).first(in.remaining() - padding);
}

}  // namespace lanternhall::webrtc
