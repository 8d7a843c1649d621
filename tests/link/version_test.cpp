#include "core/rendezvous/protocol.h"
#include "link/mesh.h"

namespace lanternhall::mesh {
namespace {

using testing::HasSubstr;

constexpr PublicKey kKicked{9};

// Lists every member under a note with this text, as if all ran another version. A server of this
// release shows no address beside it.
std::string trouble_among(const Bytes& text, const Address& shown = Address::v4(1, 1)) {
  Mesh mesh;
  mesh.tap = [&](const Packet& packet) {
    auto reply = rendezvous::read_reply(packet.bytes);
    if (!reply || reply->count > 0) return true;
    std::array<uint8_t, rendezvous::kMaxBytes> note_bytes;
    Writer note(note_bytes);
    InviteKey(real_suite(), kInvite).seal({}, text, note);
    reply->entries[reply->count++] = {shown, note.written()};
    std::array<uint8_t, rendezvous::kMaxBytes> bytes;
    Writer out(bytes);
    write(out, *reply);
    mesh.inject({packet.from, packet.to, {out.written().begin(), out.written().end()}});
    return false;
  };
  Node& node = mesh.add();
  node.ban(real_suite().member_id(kKicked));
  mesh.run_for(5s);
  return node.links().trouble().text;
}

TEST(Versions, APeerSaysWhoMustUpgrade) {
  EXPECT_THAT(trouble_among(Bytes(200, 7)), HasSubstr("an older version"));
  EXPECT_THAT(trouble_among({'L', 'H', 'v', kWireVersion + 1}), HasSubstr("a newer version"));
}

Bytes note_with_a_card(uint8_t version, const PublicKey& key = {}) {
  Bytes text(link::Identity::kMaxNoteBytes);
  Writer out(text);
  if (version > 1) Encoder{out}(std::array<uint8_t, 3>{'L', 'H', 'v'}, version);
  Encoder{out}(link::Card{.credentials = {.key = key}});
  text.resize(out.size());
  return text;
}

TEST(Versions, AKickedMemberOfAnyEarlierReleaseIsNotBlamed) {
  for (const Address& shown : {Address::v4(1, 1), Address{}}) {
    for (uint8_t version = 1; version < kWireVersion; ++version) {
      EXPECT_THAT(trouble_among(note_with_a_card(version, kKicked), shown),
                  testing::Not(HasSubstr("version")));
      EXPECT_THAT(trouble_among(note_with_a_card(version, {8}), shown),
                  HasSubstr("an older version"));
    }
    EXPECT_THAT(trouble_among(note_with_a_card(kWireVersion + 1, kKicked), shown),
                HasSubstr("a newer version"));
  }
}

}  // namespace
}  // namespace lanternhall::mesh
