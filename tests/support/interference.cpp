#include "support/interference.h"

#include <cstring>
#include <utility>

#include "core/base/datagram.h"

namespace lanternhall::story {

bool Kind::covers(ByteView plain) const {
  if (!channel) return true;
  if (plain.empty() || plain[0] != static_cast<uint8_t>(*channel)) return false;
  return !type || (plain.size() > 1 && plain[1] == *type);
}

std::function<void()> Rule::apply(std::string_view sender, std::string_view receiver,
                                  ByteView plain, scenario::Passage& passage) {
  if (left_ == 0 || !kind_.covers(plain)) return {};
  if ((!from_.empty() && from_ != sender) || (!to_.empty() && to_ != receiver)) return {};
  if (test_ && (plain.empty() || !test_(Reader(plain.subspan(1))))) return {};
  if (skip_ > 0) {
    --skip_;
    return {};
  }
  --left_;
  ++hits_;
  if (effect_ == Effect::kLose) passage.arrivals.clear();
  if (effect_ == Effect::kRepeat && !passage.arrivals.empty()) {
    passage.arrivals.push_back(passage.arrivals.front() + delay_);
  }
  if (effect_ == Effect::kDelay) {
    for (Time& arrival : passage.arrivals) arrival += delay_;
  }
  return std::exchange(action_, {});
}

void Wiretap::seal(TrafficKey& key, uint64_t number, ByteView header, ByteView plain,
                   std::span<uint8_t> out) const {
  const bool is_message =
      !header.empty() && header[0] == static_cast<uint8_t>(DatagramKind::kSealed);
  if (is_message) sealed_.emplace_back(plain.begin(), plain.end());
  ForwardingSuite::seal(key, number, header, plain, out);
}

Bytes Wiretap::take_plaintext(ByteView datagram) {
  for (Bytes& plain : std::exchange(sealed_, {})) {
    if (memmem(datagram.data(), datagram.size(), plain.data(), plain.size()))
      return std::move(plain);
  }
  return {};
}

}  // namespace lanternhall::story
