#include "core/rendezvous/protocol.h"

namespace lanternhall::rendezvous {
namespace {

size_t most_bytes_of(const Entry& entry) {
  constexpr size_t kLengthBytes = 2;
  return kMaxAddressBytes + kLengthBytes + entry.note.size() +
         (is_known(entry.address) ? 0 : sizeof(Origin));
}

bool is_of(DatagramKind kind, ByteView datagram) {
  return !datagram.empty() && DatagramKind{datagram[0]} == kind;
}

DatagramKind kind_of_reply(bool full) {
  return full ? DatagramKind::kRendezvousFull : DatagramKind::kRendezvousReply;
}

Reader after_kind(ByteView datagram, DatagramKind kind) {
  Reader in(datagram);
  if (in.fixed<DatagramKind>() != kind || datagram.size() > kMaxAcceptedBytes) in.fail();
  return in;
}

template <class T>
std::optional<T> if_ok(const Reader& in, const T& value) {
  return in.ok() ? std::optional(value) : std::nullopt;
}

}  // namespace

std::array<uint8_t, sizeof(CallId) + 2 * sizeof(uint64_t)> signed_part(const Request& request) {
  decltype(signed_part(request)) bytes{};
  Writer out(bytes);
  Encoder{out}.fixed(request.call, request.token, request.cookie);
  return bytes;
}

uint64_t handle_of(const CipherSuite& suite, uint64_t token) {
  return suite.short_hash({}, std::bit_cast<std::array<uint8_t, sizeof token>>(token));
}

void write(Writer& out, const Request& request) {
  Encoder{out}(DatagramKind::kRendezvousRequest, request);
  if (request.warrant) Encoder{out}(request.warrant);
  if (request.warrant && request.moved_to) Encoder{out}(request.moved_to);
  if (request.seeking) std::ranges::fill(out.extend(kMaxBytes - out.size()), 0);
}

void write(Writer& out, const Reply& reply) {
  Encoder{out}(kind_of_reply(reply.full), reply);
  for (const Entry& entry : std::span(reply.entries).first(reply.count)) {
    if (most_bytes_of(entry) <= out.room()) Encoder{out}(entry);
  }
}

void write(Writer& out, const Introduction& introduction) {
  Encoder{out}(DatagramKind::kIntroduction, introduction);
}

void write(Writer& out, const Letter& letter) { Encoder{out}(DatagramKind::kLetter, letter); }

void write(Writer& out, const Delivery& delivery) {
  Encoder{out}(DatagramKind::kDelivery, delivery);
}

uint8_t shard_of(ByteView datagram) {
  const size_t at = is_of(DatagramKind::kLetter, datagram) ? kShardInLetter : kShardInRequest;
  return at < datagram.size() ? datagram[at] : 0;
}

bool is_reply(ByteView datagram) {
  return is_of(DatagramKind::kRendezvousReply, datagram) ||
         is_of(DatagramKind::kRendezvousFull, datagram);
}

std::optional<Request> read_request(ByteView datagram) {
  Reader in = after_kind(datagram, DatagramKind::kRendezvousRequest);
  auto request = read_as<Request>(in);
  if (in.remaining() > 0) Decoder{in}(request.warrant);  // padding reads as none
  if (request.warrant && in.remaining() > 0) Decoder{in}(request.moved_to);
  return if_ok(in, request);
}

std::optional<Reply> read_reply(ByteView datagram) {
  const bool full = is_of(DatagramKind::kRendezvousFull, datagram);
  Reader in = after_kind(datagram, kind_of_reply(full));
  auto reply = read_as<Reply>(in);
  reply.full = full;
  while (in.remaining() > 0 && reply.count < kEntriesPerCall) {
    reply.entries[reply.count++] = read_as<Entry>(in);
  }
  return if_ok(in, reply);
}

std::optional<Introduction> read_introduction(ByteView datagram) {
  Reader in = after_kind(datagram, DatagramKind::kIntroduction);
  return if_ok(in, read_as<Introduction>(in));
}

std::optional<Letter> read_letter(ByteView datagram) {
  Reader in = after_kind(datagram, DatagramKind::kLetter);
  return if_ok(in, read_as<Letter>(in));
}

std::optional<Delivery> read_delivery(ByteView datagram) {
  Reader in = after_kind(datagram, DatagramKind::kDelivery);
  return if_ok(in, read_as<Delivery>(in));
}

}  // namespace lanternhall::rendezvous
