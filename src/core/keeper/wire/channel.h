#pragma once

#include "core/base/shards.h"
#include "core/crypto/cipher_suite.h"
#include "core/crypto/replay_window.h"
#include "core/keeper/wire/encoding.h"
#include "core/keeper/wire/types.h"

// The keeper's datagrams, and the handshake that makes a connection:
//
//   Hello    a fresh exchange key, padded to the length of the answer
//   Welcome  the server's exchange key under the keeper's signature, and a cookie. It keeps nothing
//   Enter    the cookie, which proves the address, and the client's sealed Credentials
//
// A connection belongs to that address. Nothing longer than its request goes to any other.
namespace lanternhall::keeper {

inline constexpr uint8_t kProtocolVersion = 3;

// A datagram's second byte, whose upper half is the protocol's version. A Hello is the same in
// every version, so that any server answers it, and a client can report that their versions differ.
enum class Type : uint8_t {
  kHello = 0x10,
  kWelcome = kProtocolVersion << 4 | 1,
  kEnter,
  kRequest,
  kReply,
  kReset,    // the server has no such connection
  kPartner,  // between servers
};

constexpr uint8_t version_of(Type type) { return static_cast<uint8_t>(type) >> 4; }
constexpr Type in_own_version(Type type) {
  return static_cast<Type>(kProtocolVersion << 4 | (static_cast<uint8_t>(type) & 0xf));
}

enum class ConnectionId : uint64_t {};
// Its lowest bits name a shard, so that a server can sort datagrams without opening them.
inline ConnectionId id_of(const PublicKey& exchange, size_t shard) {
  return ConnectionId{Reader(exchange).fixed<uint64_t>() / kShards * kShards + shard};
}
constexpr size_t shard_of(ConnectionId id) { return static_cast<uint64_t>(id) % kShards; }
constexpr size_t shard_of(const RecordId& record) { return record[0] % kShards; }

// What every datagram begins with.
struct Header {
  Type type{};
  ConnectionId connection{};

  static constexpr size_t kBytes = 10;
  static void fields(auto& self, auto& codec) {
    DatagramKind kind = DatagramKind::kKeeper;
    codec(kind, self.type, self.connection);
    codec.require(kind == DatagramKind::kKeeper);
  }
};

struct Hello {
  PublicKey exchange{};
  bool can_wait = false;  // the client has a quorum without this server
  std::array<uint8_t, 191> padding{};

  static void fields(auto& self, auto& codec) { codec(self.exchange, self.can_wait, self.padding); }
};

struct Welcome {
  PublicKey keeper{};
  PublicKey exchange{};
  uint8_t server = 0;
  uint8_t servers = 0;
  Signature signature{};
  uint64_t cookie = 0;
  // The addresses of all three servers, since an invite may date from when there was only one.
  ShortList<Address, kMaxServers> addresses;

  Bytes signed_part() const;
  static void fields(auto& self, auto& codec) {
    codec.fixed(self.keeper, self.exchange, self.server, self.servers, self.signature, self.cookie);
    codec(self.addresses);
    codec.require((self.servers == 1 || self.servers == kMaxServers) && self.server < self.servers);
  }
};
static_assert(sizeof(Hello) >= sizeof(Welcome));

// Sealed credentials follow it.
struct Enter {
  PublicKey exchange{};
  uint64_t cookie = 0;

  static constexpr size_t kBytes = 40;
  static void fields(auto& self, auto& codec) { codec.fixed(self.exchange, self.cookie); }
};

// One direction of a connection. It adds a number and a tag to what it seals. It expands its key
// for each datagram, which costs a server less than to fetch a kilobyte from memory.
class Sealer {
 public:
  // A later sealer with the same secret must begin above every number that this one uses.
  Sealer(const CipherSuite& suite, const Secret& secret, uint64_t first_number)
      : suite_(&suite), secret_(secret), next_(first_number) {}

  // `datagram` is the part that goes before the sealed text, and is not encrypted.
  Bytes seal(Bytes datagram, ByteView text);
  uint64_t next_number() const { return next_; }

 private:
  const CipherSuite* suite_;
  Secret secret_;
  uint64_t next_;
};

class Opener {
 public:
  struct Opened {
    uint64_t number = 0;
    Bytes text;
  };

  Opener(const CipherSuite& suite, const Secret& secret) : suite_(&suite), secret_(secret) {}

  // Returns nothing if the datagram is forged or replayed. It has `clear` bytes before its number.
  std::optional<Opened> open(ByteView datagram, size_t clear = Header::kBytes);

 private:
  const CipherSuite* suite_;
  Secret secret_;
  ReplayWindow window_;
};

struct Secrets {
  Secret to_server{};
  Secret to_client{};
};
Secrets secrets_of(const CipherSuite& suite, const Secret& agreed, const PublicKey& client_exchange,
                   const PublicKey& server_exchange);

// Nothing unless the datagram is the keeper's, and of a possible size.
std::optional<Header> header_of(ByteView datagram);

}  // namespace lanternhall::keeper
