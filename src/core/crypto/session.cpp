#include "core/crypto/session.h"

#include "core/base/datagram.h"

namespace lanternhall {
namespace {

constexpr uint64_t kNumberLimit = uint64_t{1} << (63 - kRunTagBits);
constexpr int kCipherBit = 63;

uint64_t tag_and_number(ByteView datagram) { return Reader(datagram.subspan(1)).fixed<uint64_t>(); }

}  // namespace

Session::Session(const CipherSuite& suite, const Secret& sending, const Secret& receiving,
                 RunTag own_tag, uint64_t first_number)
    : suite_(suite),
      own_tag_(own_tag),
      next_number_(first_number),
      sending_(key_for(sending, first_number, suite.quickest_cipher())),
      receiving_(key_for(receiving, 0, suite.quickest_cipher())),
      sending_root_(sending),
      receiving_root_(receiving) {}

RunTag Session::sender_of(ByteView datagram) { return tag_of(BootId{tag_and_number(datagram)}); }

// No key serves two ciphers.
TrafficKey Session::key_for(const Secret& root, uint64_t number, Cipher cipher) const {
  const uint64_t label = number / kNumbersPerKey | static_cast<uint64_t>(cipher) << kCipherBit;
  return {suite_.hash(root, std::bit_cast<std::array<uint8_t, 8>>(label)), {}, cipher};
}

void Session::seal(uint8_t channel, ByteView body, Writer& out, ByteView trailer) {
  const uint64_t number = next_number_++;
  LANTERNHALL_REQUIRE(number < kNumberLimit);
  const std::span<uint8_t> datagram = out.extend(kOverheadBytes + body.size() + trailer.size());
  Writer fields(datagram);
  fields.fixed(DatagramKind::kSealed);
  fields.fixed(static_cast<uint64_t>(sending_.cipher) << kCipherBit | number << kRunTagBits |
               own_tag_);
  fields.fixed(channel);
  fields.raw(body);
  fields.raw(trailer);
  const std::span<uint8_t> sealed = datagram.subspan(kHeaderBytes);
  suite_.seal(sending_, number, datagram.first(kHeaderBytes),
              sealed.first(sealed.size() - kTagBytes), sealed);
  if (next_number_ % kNumbersPerKey == 0) [[unlikely]] {
    sending_ = key_for(sending_root_, next_number_, sending_.cipher);
  }
}

Session::Opened Session::open(std::span<uint8_t> datagram) {
  const uint64_t number = (tag_and_number(datagram) >> kRunTagBits) % kNumberLimit;
  const auto cipher = static_cast<Cipher>(tag_and_number(datagram) >> kCipherBit);
  const ByteView header = datagram.first(kHeaderBytes);
  const std::span<uint8_t> sealed = datagram.subspan(kHeaderBytes);
  const uint64_t next = window_.next();
  const uint64_t newest = next == 0 ? 0 : next - 1;
  if (number / kNumbersPerKey == newest / kNumbersPerKey && cipher == receiving_.cipher)
      [[likely]] {
    if (!suite_.open(receiving_, number, header, sealed)) return {};
  } else {
    TrafficKey key = key_for(receiving_root_, number, cipher);
    if (!suite_.open(key, number, header, sealed)) return {};
    if (number >= newest) receiving_ = std::move(key);
    if (cipher > sending_.cipher) sending_ = key_for(sending_root_, next_number_, cipher);
  }
  if (!window_.is_fresh(number)) return {Verdict::kReplayed, 0, {}};
  window_.record(number);
  return {Verdict::kFresh, window_.next() - next, sealed.first(sealed.size() - kTagBytes)};
}

}  // namespace lanternhall
