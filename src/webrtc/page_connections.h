#pragma once

#include "core/crypto/cipher_suite.h"
#include "webrtc/native_end.h"

namespace lanternhall::webrtc {

// A native member's connections to pages, which all share its one socket with its other traffic.
class PageConnections final : public gateway::Dialler {
 public:
  static constexpr size_t kMostPages = 512;

  struct Unwrapped {
    Address page;
    std::span<uint8_t> datagram;
  };

  PageConnections(Listener& listener, Driver& driver, const link::Details& ours,
                  const Secret& entropy)
      : Dialler(listener, kMostPages), driver_(driver), ours_(ours), entropy_(entropy) {}

  // False if it is neither a check nor a page's DTLS.
  bool receive(Time now, const Address& from, ByteView datagram);
  // Nothing if it is not SRTP from a page. The datagram is empty if the packet holds none.
  std::optional<Unwrapped> unwrap(const Address& from, ByteView packet, Srtp::Buffer& buffer);
  // False if it is dropped.
  bool send(Time now, const Address& to, ByteView datagram, Cargo cargo);
  // Closes the connection, and tells the page.
  void hang_up(Time now, const Address& page);

  void on_timer(Time now) override;

 private:
  std::unique_ptr<gateway::End> open(Time now, const Address& address, const Other& other) override;
  NativeEnd* end_of(gateway::ConnectionId id) { return static_cast<NativeEnd*>(find(id)); }
  NativeEnd* end_at(const Address& source);
  void add_source(const Address& source, gateway::ConnectionId id);

  Driver& driver_;
  const link::Details& ours_;
  Secret entropy_;
  std::optional<DtlsContext> dtls_;                   // made for the first page
  std::map<Address, gateway::ConnectionId> sources_;  // of true checks
};

}  // namespace lanternhall::webrtc
