// A peer restarts from an edited log. It may refuse the log, but neither it nor the call may crash.

#include "fuzz/fuzz.h"
#include "fuzz/room.h"

using namespace lanternhall;
using namespace lanternhall::fuzzing;

LANTERNHALL_FUZZ(input) {
  Room room;
  for (const RequestKind kind : {RequestKind::kChat, RequestKind::kMute, RequestKind::kPromote,
                                 RequestKind::kReplaceInvite}) {
    room.peer(0)->submit(room.now(), {static_cast<RequestId>(kind), kind, Room::name(2), "hello"});
  }
  room.run(20);
  const auto node = input.ConsumeIntegralInRange<size_t>(0, Room::kPeers - 1);
  StoredState& disk = room.disk(node);
  while (input.remaining_bytes() > 0) {
    const auto record = input.ConsumeIntegralInRange<size_t>(0, disk.records.size());
    Edit(input).apply(record < disk.records.size() ? disk.records[record] : disk.header);
  }
  room.start(node);
  room.run(50);
}
