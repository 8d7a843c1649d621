#pragma once

#include <openssl/types.h>

#include <array>
#include <functional>
#include <memory>
#include <optional>

#include "webrtc/srtp.h"

namespace lanternhall::webrtc {

// SHA-256, of a certificate.
using Fingerprint = std::array<uint8_t, 32>;

// A self-signed certificate, which serves all of one run's connections.
class DtlsContext {
 public:
  DtlsContext();

  const Fingerprint& fingerprint() const { return fingerprint_; }

 private:
  friend class Dtls;

  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_;
  Fingerprint fingerprint_{};
};

// One DTLS handshake, whose only use is to make SRTP's keys (RFC 5764).
class Dtls {
 public:
  enum class Role : uint8_t { kClient, kServer };
  using Send = std::function<void(ByteView datagram)>;

  Dtls(const DtlsContext& context, Role role, Send send);

  void receive(ByteView datagram);
  // Begins, or repeats a flight that seems lost. OpenSSL times that by the real clock.
  void poll();
  void close();

  // Nothing until the handshake has ended, with the holder of that certificate.
  std::optional<SrtpKeys> keys_shared_with(const Fingerprint& other) const;
  // The other end has said so.
  bool is_closed() const;

 private:
  void flush();

  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  Send send_;
};

}  // namespace lanternhall::webrtc
