#include "runtime/net/recently_sent.h"

#include <string>

namespace lanternhall {
namespace {

// Reaches well past the header into what is encrypted, and routers quote at least as much.
constexpr size_t kComparedBytes = 64;
constexpr Duration kLongestTrip = 5s;

size_t digest_of(const Address& to, ByteView datagram) {
  std::array<char, sizeof to.ip + kComparedBytes> text{};
  const ByteView opening = datagram.first(std::min(datagram.size(), kComparedBytes));
  const char* end = std::ranges::copy(opening, std::ranges::copy(to.ip, text.data()).out).out;
  return std::hash<std::string_view>{}({text.data(), end}) ^ to.port;
}

}  // namespace

void RecentlySent::note(Time now, const Address& to, ByteView datagram) {
  const size_t digest = digest_of(to, datagram);
  sent_[digest % sent_.size()] = {digest, now};
}

bool RecentlySent::confirms(Time now, const Address& to, ByteView quoted) {
  const size_t digest = digest_of(to, quoted);
  Sent& sent = sent_[digest % sent_.size()];
  if (sent.digest != digest || now - sent.at > kLongestTrip) return false;
  sent = {};
  return true;
}

}  // namespace lanternhall
