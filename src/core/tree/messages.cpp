#include "core/tree/messages.h"

namespace lanternhall::tree {

ByteView probe_padding() {
  static constexpr std::array<uint8_t, 1100> kZeros{};
  return kZeros;
}

void encode(Writer& out, const TreeMessage& message) { Encoder{out}(message); }

void encode(Writer& out, const FeedHeader& header) { Encoder{out}(header); }

std::optional<TreeMessage> decode_message(Reader& in) {
  const auto message = read_as<TreeMessage>(in);
  return in.ok() ? std::optional(message) : std::nullopt;
}

FeedHeader decode_feed_header(Reader& in) { return read_as<FeedHeader>(in); }

}  // namespace lanternhall::tree
