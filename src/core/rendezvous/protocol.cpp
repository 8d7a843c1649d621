#include "core/rendezvous/protocol.h"

namespace lanternhall::rendezvous {
namespace {

constexpr size_t kEntryOverheadBytes = kMaxAddressBytes + 2;

Reader after_kind(ByteView datagram, DatagramKind kind) {
  Reader in(datagram);
  if (in.fixed<DatagramKind>() != kind || datagram.size() > kMaxBytes) in.fail();
  return in;
}

// A note's least size makes every request longer than a reply without entries.
ByteView read_note(Reader& in) {
  const ByteView note = in.blob();
  if (note.size() < InviteKey::kOverheadBytes || note.size() > kMaxNoteBytes) in.fail();
  return note;
}

void write_entry(Writer& out, const Entry& entry) {
  write_address(out, entry.address);
  out.blob(entry.note);
}

Entry read_entry(Reader& in) { return {read_address(in), read_note(in)}; }

template <class T>
std::optional<T> if_ok(const Reader& in, const T& value) {
  return in.ok() ? std::optional(value) : std::nullopt;
}

}  // namespace

void write(Writer& out, const Request& request) {
  out.fixed(DatagramKind::kRendezvousRequest);
  out.fixed(request.call);
  out.fixed(request.token);
  out.fixed(request.serial);
  out.fixed(request.cookie);
  out.flag(request.anchor);
  out.flag(request.seeking);
  out.blob(request.note);
  if (request.seeking) std::ranges::fill(out.extend(kMaxBytes - out.size()), 0);
}

void write(Writer& out, const Reply& reply) {
  out.fixed(DatagramKind::kRendezvousReply);
  out.fixed(reply.token);
  out.fixed(reply.serial);
  out.fixed(reply.cookie);
  out.flag(reply.proven);
  write_address(out, reply.seen_at);
  for (const Entry& entry : std::span(reply.entries).first(reply.count)) {
    if (kEntryOverheadBytes + entry.note.size() <= out.room()) write_entry(out, entry);
  }
}

void write(Writer& out, const Introduction& introduction) {
  out.fixed(DatagramKind::kIntroduction);
  out.fixed(introduction.token);
  write_entry(out, introduction.entry);
}

std::optional<Request> read_request(ByteView datagram) {
  Reader in = after_kind(datagram, DatagramKind::kRendezvousRequest);
  const Request request{in.fixed<CallId>(),
                        in.fixed<uint64_t>(),
                        in.fixed<uint32_t>(),
                        in.fixed<uint64_t>(),
                        in.flag(),
                        in.flag(),
                        read_note(in)};
  return if_ok(in, request);
}

std::optional<Reply> read_reply(ByteView datagram) {
  Reader in = after_kind(datagram, DatagramKind::kRendezvousReply);
  Reply reply{in.fixed<uint64_t>(), in.fixed<uint32_t>(), in.fixed<uint64_t>(), in.flag(),
              read_address(in)};
  while (in.remaining() > 0 && reply.count < kEntriesPerCall) {
    reply.entries[reply.count++] = read_entry(in);
  }
  return if_ok(in, reply);
}

std::optional<Introduction> read_introduction(ByteView datagram) {
  Reader in = after_kind(datagram, DatagramKind::kIntroduction);
  const Introduction introduction{in.fixed<uint64_t>(), read_entry(in)};
  return if_ok(in, introduction);
}

}  // namespace lanternhall::rendezvous
