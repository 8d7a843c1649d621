#include "core/discovery/letter_body.h"

namespace lanternhall::discovery {
namespace {

using Buffer = std::array<uint8_t, rendezvous::kMaxLetterBytes>;

static_assert(2 * link::Identity::kMaxNoteBytes + sizeof(Signature) + sizeof(PublicKey) +
                  6 * sizeof(uint64_t) <=
              rendezvous::kMaxLetterBytes);

// The label keeps this signature from standing for anything else that the member's key signs.
ByteView signed_part(uint64_t handle, const LetterBody& letter, Buffer& buffer) {
  Writer out(buffer);
  out.fixed(std::array<char, 24>{"lanternhall 1 word"});
  out.fixed(handle);
  Encoder{out}(letter);
  return out.written();
}

}  // namespace

Bytes seal_letter(const CipherSuite& suite, link::Identity& identity, const InviteKey& invite,
                  uint64_t token, const LetterBody& letter) {
  Buffer buffer;
  const Signature signature =
      identity.sign(signed_part(rendezvous::handle_of(suite, token), letter, buffer));
  Writer text(buffer);
  Encoder{text}(letter, signature);
  Buffer sealed;
  Writer out(sealed);
  identity.seal(out, invite, text.written());
  return {out.written().begin(), out.written().end()};
}

std::optional<LetterBody> open_letter(const CipherSuite& suite, const InviteKey& invite,
                                      uint64_t handle, ByteView sealed) {
  Buffer buffer;
  const std::optional<link::Identity::Opened> opened = link::Identity::open(sealed, invite, buffer);
  if (!opened) return std::nullopt;
  if (opened->version != kWireVersion) {
    return LetterBody{.key = opened->older_key(), .version = opened->version};
  }
  Reader in(opened->text);
  auto letter = read_as<LetterBody>(in);
  const auto signature = in.fixed<Signature>();
  if (!in.ok() || !suite.verify(letter.key, signed_part(handle, letter, buffer), signature))
    return std::nullopt;
  return letter;
}

}  // namespace lanternhall::discovery
