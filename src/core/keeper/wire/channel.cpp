#include "core/keeper/wire/channel.h"

namespace lanternhall::keeper {

Bytes Welcome::signed_part() const {
  return encode(std::string_view("lanternhall keeper server"), exchange, server, servers,
                addresses);
}

Bytes Sealer::seal(Bytes datagram, ByteView text) {
  const uint64_t number = next_++;
  const size_t clear = datagram.size() + sizeof number;
  datagram.resize(clear + text.size() + kTagBytes);
  LANTERNHALL_REQUIRE(datagram.size() <= kMaxBytes);
  const std::span<uint8_t> whole(datagram);
  Writer(whole.subspan(clear - sizeof number)).fixed(number);
  TrafficKey key{secret_, {}};
  suite_->seal(key, number, whole.first(clear), text, whole.subspan(clear));
  return datagram;
}

std::optional<Opener::Opened> Opener::open(ByteView datagram, size_t clear) {
  Reader in(datagram);
  in.raw(clear);
  Opened opened{in.fixed<uint64_t>()};
  if (in.remaining() < kTagBytes || !window_.is_fresh(opened.number)) return std::nullopt;
  const ByteView sealed = in.rest();
  opened.text.assign(sealed.begin(), sealed.end());
  TrafficKey key{secret_, {}};
  if (!suite_->open(key, opened.number, datagram.first(clear + sizeof opened.number), opened.text))
    return std::nullopt;
  window_.record(opened.number);
  opened.text.resize(sealed.size() - kTagBytes);
  return opened;
}

Secrets secrets_of(const CipherSuite& suite, const Secret& agreed, const PublicKey& client_exchange,
                   const PublicKey& server_exchange) {
  return {suite.hash(agreed, encode(client_exchange, server_exchange)),
          suite.hash(agreed, encode(server_exchange, client_exchange))};
}

std::optional<Header> header_of(ByteView datagram) {
  if (datagram.size() < Header::kBytes || datagram.size() > kMaxBytes) return std::nullopt;
  return decode<Header>(datagram.first(Header::kBytes));
}

}  // namespace lanternhall::keeper
