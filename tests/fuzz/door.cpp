// What a stranger can write to a member, and what that becomes in the log and in a snapshot, is
// refused or survives being written again.

#include "core/base/require.h"
#include "core/discovery/letter_body.h"
#include "core/log/replica/delivery_messages.h"
#include "core/log/store/entry.h"
#include "core/membership/lobby.h"
#include "core/membership/proceedings.h"
#include "fuzz/fuzz.h"

using namespace lanternhall;

namespace {

template <class Part>
std::optional<Bytes> rewritten(ByteView bytes) {
  Reader in(bytes);
  Bytes again(bytes.size());
  Writer out(again);
  Part part;
  if constexpr (HasFields<Part, Decoder>) {
    Decoder{in}(part);
    if (in.ok()) Encoder{out}(part);
  } else {
    part.read(in);
    if (in.ok()) part.write(out);
  }
  again.resize(out.size());
  return in.ok() ? std::optional(again) : std::nullopt;
}

template <class Part>
void try_as(ByteView bytes) {
  if (const std::optional<Bytes> once = rewritten<Part>(bytes))
    LANTERNHALL_REQUIRE(rewritten<Part>(*once) == once);
}

}  // namespace

LANTERNHALL_FUZZ(input) {
  const Bytes bytes = input.ConsumeRemainingBytes<uint8_t>();
  try_as<discovery::LetterBody>(bytes);
  try_as<control::Errand>(bytes);
  try_as<control::Entry>(bytes);
  try_as<control::Lobby>(bytes);
  try_as<control::Proceedings>(bytes);
}
