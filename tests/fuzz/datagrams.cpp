// Whole peers and a rendezvous, given junk from outside and edited messages from real members.
// The cheap suite leaves a sealed message readable, and accepts it after an edit.

#include "core/base/datagram.h"
#include "core/crypto/session.h"
#include "core/link/messages.h"
#include "core/link/transport.h"
#include "fuzz/fuzz.h"
#include "fuzz/room.h"

namespace lanternhall::fuzzing {
namespace {

constexpr int kMostSteps = 24;
constexpr int kMostTicksInAStep = 31;

// Only the links of pages send bundles, and the room has no pages. Every link reads them.
void bundle(Bytes& sealed, int copies) {
  const ByteView part =
      ByteView(sealed).subspan(Session::kHeaderBytes, sealed.size() - Session::kOverheadBytes);
  Bytes buffer((copies + 1) * sealed.size());
  Writer out(buffer);
  out.raw(ByteView(sealed).first(Session::kHeaderBytes));
  out.fixed(Channel::kLink);
  out.fixed(link::Kind::kBundle);
  for (; copies > 0; --copies) out.blob(part);
  out.raw(ByteView(sealed).last(kTagBytes));
  if (out.size() > kMaxDatagramBytes) return;
  sealed.assign(out.written().begin(), out.written().end());
}

// Waits for messages of one kind, and loses or edits them, alone or as the parts of a bundle.
struct Ambush {
  explicit Ambush(FuzzedDataProvider& input)
      : channel(input.ConsumeIntegralInRange<uint8_t>(0, kUnsealed)),
        type(input.ConsumeIntegralInRange<uint8_t>(0, 2 * kTypes - 1)),
        skipped(input.ConsumeIntegralInRange<int>(0, 7)),
        times(input.ConsumeIntegralInRange<int>(1, 8)),
        loses(input.ConsumeIntegralInRange<int>(0, 7) == 0),
        copies_in_bundle(input.PickValueInArray({0, 0, 1, 2})),
        edit(input) {}

  void spring(Bytes& bytes) {
    const bool sealed =
        bytes.size() > Session::kOverheadBytes && DatagramKind{bytes[0]} == DatagramKind::kSealed;
    const size_t head = sealed ? Session::kHeaderBytes + 1 : 0;
    if (channel != (sealed ? bytes[head - 1] : kUnsealed)) return;
    if (sealed && type < kTypes && bytes[head] != type) return;
    if (skipped-- > 0 || times-- <= 0) return;
    if (loses) return bytes.clear();
    if (sealed && copies_in_bundle > 0) bundle(bytes, copies_in_bundle);
    edit.apply(bytes, head, sealed ? kTagBytes : 0);
  }

  static constexpr uint8_t kUnsealed = static_cast<uint8_t>(Channel::kCourier) + 1;
  static constexpr uint8_t kTypes = 16;  // a higher type stands for any

  uint8_t channel;
  uint8_t type;
  int skipped;
  int times;
  bool loses;
  int copies_in_bundle;
  Edit edit;
};

void play(FuzzedDataProvider& input) {
  enum class Step : uint8_t { kAmbush, kJunk, kRequest, kRestart, kLeave, kMaxValue = kLeave };
  Room room;
  std::vector<Ambush> ambushes;
  room.meddle = [&](Room::Datagram& datagram) {
    for (Ambush& ambush : ambushes) ambush.spring(datagram.bytes);
  };
  const auto any_node = [&] { return input.ConsumeIntegralInRange<size_t>(0, Room::kPeers - 1); };
  for (RequestId id = 0; id < kMostSteps && input.remaining_bytes() > 0; ++id) {
    const auto step = input.ConsumeEnum<Step>();
    const size_t node = any_node();
    if (step == Step::kAmbush) {
      ambushes.emplace_back(input);
    } else if (step == Step::kJunk) {
      const Address to = Room::address(input.ConsumeBool() ? node : Room::kPeers);
      room.post({Room::address(any_node()), to, some_bytes(input, kOverADatagram)});
    } else if (step == Step::kRequest) {
      const auto kind = static_cast<RequestKind>(
          input.ConsumeIntegralInRange<int>(0, static_cast<int>(RequestKind::kMessage)));
      const std::string word =
          input.PickValueInArray({"open", "lobby", "locked", "moderators", "on"});
      const std::string target = input.ConsumeBool() ? Room::name(any_node()) : word;
      room.peer(node)->submit(room.now(), {id, kind, target, "Hello?\non\nopen"});
    } else if (step == Step::kRestart) {
      // An edited entry may have reached the disk.
      room.disk(node) = {};
      room.start(node);
    } else {
      room.peer(node)->leave(room.now());
    }
    room.run(input.ConsumeIntegralInRange<int>(0, kMostTicksInAStep));
  }
  room.run(kMostTicksInAStep);
}

}  // namespace
}  // namespace lanternhall::fuzzing

LANTERNHALL_FUZZ(input) { lanternhall::fuzzing::play(input); }
