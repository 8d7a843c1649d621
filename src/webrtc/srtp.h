#pragma once

#include <array>
#include <memory>
#include <optional>

#include "core/base/wire.h"

struct srtp_ctx_t_;

namespace lanternhall::webrtc {

// Of AES-128-GCM (RFC 7714).
struct SrtpKey {
  std::array<uint8_t, 16> key{};
  std::array<uint8_t, 12> salt{};
};

struct SrtpKeys {
  SrtpKey sending;
  SrtpKey receiving;
};

// Carries datagrams as the payloads of G.711 packets, which is how a page sends and gets them.
class Srtp {
 public:
  // Of the one track that it sends on.
  static constexpr uint32_t kSsrc = 0x4c48;
  // Room for any datagram, with what libsrtp may add.
  struct alignas(uint32_t) Buffer : std::array<uint8_t, 2048> {};

  // Nothing if libsrtp cannot load its ciphers.
  static std::optional<Srtp> make(const SrtpKeys& keys);

  // These give views into the buffer, which are empty after a failure.
  ByteView wrap(ByteView datagram, Buffer& buffer);
  std::span<uint8_t> unwrap(ByteView packet, Buffer& buffer);

 private:
  struct Free {
    void operator()(srtp_ctx_t_* session) const;
  };
  using Session = std::unique_ptr<srtp_ctx_t_, Free>;

  Srtp(Session sending, Session receiving)
      : sending_(std::move(sending)), receiving_(std::move(receiving)) {}

  Session sending_;
  Session receiving_;
  std::vector<uint32_t> tracks_;  // the SSRCs that have been received
  uint32_t sent_ = 0;
};

// Of an RTP packet in the clear (RFC 3550, section 5). Empty if it is malformed.
std::span<uint8_t> payload_of(std::span<uint8_t> packet);

}  // namespace lanternhall::webrtc
