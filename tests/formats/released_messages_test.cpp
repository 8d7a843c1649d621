// Bytes that release 0.6.0 sends, and must still be understood while it shares a call.

#include <gmock/gmock.h>

#include "core/link/messages.h"
#include "core/media/wire/messages.h"

namespace lanternhall {
namespace {

TEST(ReleasedMessages, AProbesNoteEndsAfterTheCountOfMembers) {
  const Bytes sent{1, 90};
  Reader in(sent);
  const auto note = read_as<link::DemandNote>(in);
  EXPECT_TRUE(in.ok());
  EXPECT_EQ(note.members, 90U);
}

TEST(ReleasedMessages, AudiosTagHoldsItsTimeToTheRoot) {
  Bytes sent(64);
  Writer out(sent);
  media::write_packet(out, {.kind = MediaKind::kAudio}, {.number = 7}, {}, Time{});
  sent[0] |= 3 << 1;
  Reader in(out.written());
  const media::Entry entry = media::read_entry(in, Time{});
  EXPECT_TRUE(in.ok());
  EXPECT_EQ(entry.packet.number, 7U);
  EXPECT_EQ(entry.time_to_root, 300ms);
}

}  // namespace
}  // namespace lanternhall
