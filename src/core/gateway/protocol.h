#pragma once

#include "core/base/codec.h"
#include "core/crypto/cipher_suite.h"

// A page has no UDP socket, so it reaches a rendezvous through the server's WebSocket gateway. Each
// binary message of the WebSocket is one Message.
namespace lanternhall::gateway {

inline constexpr uint8_t kVersion = 1;
inline constexpr size_t kMaxPayloadBytes = 4000;
inline constexpr size_t kMaxMessageBytes = 4096;

// A page goes by an address that is made up from a secret of its own. So the address is the same at
// every server and after every reconnection, and nobody else can take it.
Address address_of_page(const CipherSuite& suite, const Secret& token);
// No datagram can be sent to such an address over UDP, and it says nothing of where the page is.
bool is_page(const Address& address);

// The page's first message. A second connection with the same token replaces the first.
struct Hello {
  uint8_t version = kVersion;
  Secret token{};

  static void fields(auto& self, auto& codec) { codec.fixed(self.version, self.token); }
};

// The server's first message. If the versions differ, it then closes the connection.
struct Welcome {
  uint8_t version = kVersion;
  uint16_t udp_port = 0;  // of the rendezvous, which also answers STUN there
  // It is a whole keeper by itself. A page reaches no other server, so one of three is of no use.
  bool is_lone_keeper = false;

  static void fields(auto& self, auto& codec) {
    codec.fixed(self.version, self.udp_port);
    codec(self.is_lone_keeper);
  }
};

// For the rendezvous or from it, as over UDP. It may be dropped under load.
struct Datagram {
  ByteView bytes;

  static void fields(auto& self, auto& codec) {
    codec.rest(self.bytes);
    codec.require(self.bytes.size() <= kMaxPayloadBytes);
  }
};

// What one page tells another in order to connect to it. The server does not read the bytes, and
// drops the signal if the other page is not connected.
struct Signal {
  Address page;  // the receiver on the way to the server, and the sender on the way from it
  ByteView bytes;

  static void fields(auto& self, auto& codec) {
    codec(self.page);
    codec.rest(self.bytes);
    codec.require(is_page(self.page) && self.bytes.size() <= kMaxPayloadBytes);
  }
};

using Message = std::variant<Hello, Welcome, Datagram, Signal>;

// Payloads must be within kMaxPayloadBytes.
Bytes encode(const Message& message);
// Gives views into `bytes`.
std::optional<Message> decode(ByteView bytes);

}  // namespace lanternhall::gateway
