#pragma once

#include "core/crypto/cipher_suite.h"
#include "core/crypto/replay_window.h"

namespace lanternhall {

// The first 24 bits of a boot id. It says which keys to try, and need not be unique.
using RunTag = uint32_t;
inline constexpr int kRunTagBits = 24;
constexpr RunTag tag_of(BootId boot) {
  return static_cast<uint64_t>(boot) & ((1U << kRunTagBits) - 1);
}

// The keys between two runs, one for each direction. A sealed datagram is
//   kind (1 byte) | sender's tag (3) | number (5) | channel (1), body: encrypted | tag (16)
// The number's top bit names the cipher. Each end begins with its own quickest, and takes up
// ChaCha20-Poly1305 for good once the other has used that.
class Session {
 public:
  static constexpr size_t kHeaderBytes = 9;
  static constexpr size_t kOverheadBytes = kHeaderBytes + 1 + kTagBytes;
  // Keys change this often, well inside AES-GCM's limit for datagrams of our size (RFC 9001, B.1).
  static constexpr uint64_t kNumbersPerKey = uint64_t{1} << 24;

  enum class Verdict : uint8_t { kForeign, kReplayed, kFresh };

  struct Opened {
    Verdict verdict = Verdict::kForeign;
    uint64_t advance = 0;     // how far it moved the newest number; 0 if it was overtaken
    std::span<uint8_t> text;  // the channel, then the body
  };

  // The same two runs always get the same secrets, so a second session between them must start
  // above every number that the first one used.
  Session(const CipherSuite& suite, const Secret& sending, const Secret& receiving, RunTag own_tag,
          uint64_t first_number);

  // `datagram` is at least kOverheadBytes long.
  static RunTag sender_of(ByteView datagram);

  void seal(uint8_t channel, ByteView body, Writer& out, ByteView trailer = {});
  // Decrypts in place. `datagram` is at least kOverheadBytes long.
  Opened open(std::span<uint8_t> datagram);

  void refuse_earlier_datagrams() { window_.close_past(); }
  bool has_received() const { return window_.next() > 0; }
  uint64_t next_number() const { return next_number_; }

  const TrafficKey& sending_key() const { return sending_; }
  const TrafficKey& receiving_key() const { return receiving_; }

 private:
  TrafficKey key_for(const Secret& root, uint64_t number, Cipher cipher) const;

  const CipherSuite& suite_;
  RunTag own_tag_;
  uint64_t next_number_;
  TrafficKey sending_;
  TrafficKey receiving_;  // for the newest number received
  ReplayWindow window_;
  Secret sending_root_;
  Secret receiving_root_;
};

}  // namespace lanternhall
