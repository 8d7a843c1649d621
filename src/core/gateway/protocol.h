#pragma once

#include "core/base/codec.h"
#include "core/base/datagram.h"
#include "core/base/time.h"
#include "core/crypto/cipher_suite.h"

// A page has no UDP socket, so it reaches a rendezvous through the server's WebSocket gateway. Each
// binary message of the WebSocket is one Message.
namespace lanternhall::gateway {

// This must rise with any change that stops an open page from working with a new one, so that the
// old page is told to reload.
inline constexpr uint8_t kVersion = 3;
static_assert(kWireVersion == 7, "raise kVersion too");
inline constexpr size_t kMaxPayloadBytes = 4000;
inline constexpr size_t kMaxMessageBytes = 4096;
inline constexpr size_t kMaxSignalBytes = 1130;
inline constexpr size_t kMaxUrlBytes = 280;
inline constexpr size_t kMostServers = 3;
inline constexpr size_t kMostTurnUrls = 24;
inline constexpr size_t kMostBytesOfTurnUrls = 1500;
// A page gets a new password for TURN with each Welcome, long before the last runs out.
inline constexpr Duration kTurnPasswordLasts = 1h;
inline constexpr Duration kRenewTurnEvery = 20min;
// The longest time between two pings, while a page hears nothing else from that server.
inline constexpr Duration kPingEvery = 40s;

// A page is known by an address that is derived from a secret of its own. So the address is the
// same at every server and after every reconnection, and nobody else can take it.
Address address_of_page(const CipherSuite& suite, const Secret& token);
// Makes an address of the same kind from bytes that are already random.
Address made_up_address(const Secret& hash);
// Whether the address is a made-up one. No UDP datagram can be sent to it, and it does not say
// where the page is.
bool is_page(const Address& address);
// Returns the host of a URL of the form http://HOST or https://HOST, with at most a port after it.
std::optional<std::string_view> host_in(std::string_view url);
// Whoever serves a link's page can learn its secret, and a server names its page over plain UDP,
// which could be forged. So the page must be under that server's own host name, or under a domain
// that contains it.
bool may_serve_page_of(std::string_view page_host, std::string_view server_host);

// The page's first message. A second connection with the same token replaces the first.
struct Hello {
  uint8_t version = kVersion;
  Secret token{};

  static void fields(auto& self, auto& codec) { codec.fixed(self.version, self.token); }
};

// One of a keeper's three servers.
struct Server {
  std::string_view address;  // HOST:PORT, as an invite has it
  std::string_view url;      // of this server alone, with no path

  static void fields(auto& self, auto& codec) { codec(self.address, self.url); }
};

// The operator's TURN servers, and credentials for them that soon expire.
struct Turn {
  ShortList<std::string_view, kMostTurnUrls> urls;
  std::string_view user;
  std::string_view password;
  // If the machine is behind a NAT: its own IP address, and the one that TURN's name has.
  std::string_view inner;
  std::string_view outer;

  static void fields(auto& self, auto& codec) {
    codec(self.urls, self.user, self.password, self.inner, self.outer);
  }
};

// The server's first message. If the versions differ, it then closes the connection. It comes again
// with each new password for TURN.
struct Welcome {
  uint8_t version = kVersion;
  uint16_t udp_port = 0;                    // of the rendezvous, which also answers STUN there
  bool wants_token = false;                 // whoever starts a meeting needs a token
  ShortList<Server, kMostServers> servers;  // empty if it is alone
  uint8_t place = 0;                        // this server's index in `servers`
  std::optional<Turn> turn;
  bool wants_statistics = false;

  static void fields(auto& self, auto& codec) {
    codec.fixed(self.version);
    if (self.version != kVersion) return;
    codec.fixed(self.udp_port);
    codec(self.wants_token, self.servers, self.place, self.turn);
    codec.require(self.servers.empty() || self.place < self.servers.size());
    codec.trailing_extensions(extension<80>(self.wants_statistics));
  }
};

// A datagram to or from the rendezvous, exactly as it would go over UDP. It may be dropped under
// load.
struct Datagram {
  ByteView bytes;

  static void fields(auto& self, auto& codec) {
    codec.rest(self.bytes);
    codec.require(self.bytes.size() <= kMaxPayloadBytes);
  }
};

// What one member tells another in order to connect to it, sealed under their link's keys. At least
// one of them is a page. The server drops it if that page is not connected.
struct Signal {
  Address other;  // the receiver on the way to the server, and the sender on the way from it
  ByteView bytes;

  static void fields(auto& self, auto& codec) {
    codec(self.other);
    codec.rest(self.bytes);
    codec.require(self.bytes.size() <= (is_page(self.other) ? kMaxPayloadBytes : kMaxSignalBytes));
  }
  static constexpr DatagramKind kKind = DatagramKind::kSignal;
};

// The server sends this back. A page needs it because a browser hides the WebSocket's own pings,
// and takes minutes to notice a dead connection.
struct Ping {
  static void fields(auto& /*self*/, auto& /*codec*/) {}
};

// Something that has happened to a page, for the server to count. See docs/metrics.md.
struct Statistic {
  enum class Kind : uint8_t {
    kJoined,
    kJoinRefused,
    kJoinFailed,
    kShortGap,
    kGapOver1s,
    kGapOver5s,
    kGapOver30s,
  };
  static constexpr size_t kKinds = 7;  // a server ignores later ones
  static constexpr size_t kMostAtOnce = 16;

  Kind kind{};

  static void fields(auto& self, auto& codec) { codec(self.kind); }
};

using Message = std::variant<Hello, Welcome, Datagram, Signal, Ping, Statistic>;

// Payloads must be within kMaxPayloadBytes.
Bytes encode(const Message& message);
// Gives views into `bytes`.
std::optional<Message> decode(ByteView bytes);
inline bool is_of_later_kind(ByteView bytes) {
  return !bytes.empty() && bytes[0] >= std::variant_size_v<Message>;
}

// A native member sends and gets signals by UDP. It also asks there where the server's page is.

// The request is padded so that the answer is never longer.
struct PageAsk {
  uint64_t nonce = 0;
  std::array<uint8_t, kMaxUrlBytes + 2> padding{};

  static void fields(auto& self, auto& codec) { codec.fixed(self.nonce, self.padding); }
  static constexpr DatagramKind kKind = DatagramKind::kPageAsk;
};

struct PageAnswer {
  uint64_t nonce = 0;
  std::string_view url;  // empty if it serves none

  static void fields(auto& self, auto& codec) {
    codec.fixed(self.nonce);
    codec(self.url);
    codec.require(self.url.empty() || host_in(self.url).has_value());
  }
  static constexpr DatagramKind kKind = DatagramKind::kPageAnswer;
};

template <class Body>
Bytes as_datagram(const Body& body) {
  std::array<uint8_t, kMaxMessageBytes> storage;
  Writer out(storage);
  Encoder{out}(Body::kKind, body);
  return {out.written().begin(), out.written().end()};
}

template <class Body>
std::optional<Body> read_datagram(ByteView datagram) {
  Reader in(datagram);
  if (in.fixed<DatagramKind>() != Body::kKind) return std::nullopt;
  const auto body = read_as<Body>(in);
  return in.ok() ? std::optional(body) : std::nullopt;
}

}  // namespace lanternhall::gateway
