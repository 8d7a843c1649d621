#pragma once

#include <variant>

#include "check/call_observer.h"

// One fact about one node, as the machine that plays the node saw it. Notes are all that machines
// tell each other besides their peers' datagrams.
namespace lanternhall::swarm {

using check::NodeId;

struct Added {
  check::MemberTruth member;
  MemberId id = kNobody;
};
struct Started {
  check::Disk disk = check::Disk::kIntact;
};
struct Leaving {};
struct Stopped {};
struct Paused {
  bool paused = false;
};
struct Struck {
  uint32_t event = 0;
  uint32_t round = 0;
  check::Blow blow = check::Blow::kRemoves;
};
// A Trace that owns its voters.
struct Step {
  Trace trace;
  std::vector<MemberId> voters;

  Trace whole() const {
    Trace step = trace;
    step.voters = voters;
    return step;
  }
};
struct TookFloor {
  uint32_t floor = 0;
  uint64_t changes = 0;  // of that floor so far
};
struct RendezvousUp {
  bool up = false;
  bool has_quorum = false;
  uint8_t sound = 0;
};
struct GotControl {
  check::NodeId from = check::kNoNode;
};
// A datagram came through NATs that only a hunt for ports can open.
struct Reached {
  check::NodeId from = check::kNoNode;
};
struct Tick {
  uint64_t bytes_sent = 0;  // since the last one
};
// What a machine concludes from the silence of the node's own machine.
struct Unheard {
  bool unheard = false;
};
struct Lost {};

using Fact =
    std::variant<Added, Started, Leaving, Stopped, Paused, check::Access, Struck, Request, Step,
                 StateChanged, HostChanged, HistoryBegan, Applied, Acked, Refused, JoinRefused,
                 InviteReplaced, TookFloor, RendezvousUp, Tick, Unheard, Lost, check::LinkEnd,
                 Reached, MeetingState, ModeratorsChanged, Forgotten, ChatDeleted, UnsavedLine>;

struct Note {
  Time time;
  NodeId node = 0;
  Fact fact;
};

// The peer's events that the checker or the director reads.
template <class T>
concept NotedEvent = std::is_constructible_v<Event, T> && std::is_constructible_v<Fact, T>;

inline constexpr size_t kMaxNoteBytes = 4096;

void encode(const Note& note, Writer& out);
// Check the reader afterwards.
Note decode_note(Reader& in);

}  // namespace lanternhall::swarm
