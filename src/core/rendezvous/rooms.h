#pragma once

#include <atomic>
#include <deque>
#include <list>
#include <map>
#include <set>
#include <unordered_map>

#include "core/base/rate_limit.h"
#include "core/base/shards.h"
#include "core/rendezvous/protocol.h"

// What a rendezvous server holds, and when it is full.
namespace lanternhall::rendezvous {

// A signature that is yet to be checked.
struct Claim {
  uint64_t cookie = 0;
  Signature signature{};
};

struct Slot {
  Time expires = kLongAgo;
  uint64_t token = 0;
  Address address;
  bool anchor = false;
  bool introduced = true;  // it has been introduced to its room as a new anchor
  Bytes note;
  Bytes sealed_identity;  // empty in the room of earlier releases
  // While its signature is unchecked, its room neither lists it nor tells it of anyone. Other rooms
  // may do so, since anyone can get that much by opening a room of their own.
  std::unique_ptr<Claim> claim;

  bool is_listed(Time now) const { return expires > now && !claim; }
};

using RoomKey = std::optional<PublicKey>;

struct Room {
  CallId call{};
  RoomKey key;
  std::list<Room>::iterator age;                   // its place in its shard's list
  std::list<Room*>::iterator place;                // its place in its call's list
  std::optional<std::list<Room*>::iterator> turn;  // its place among rooms that never had an anchor
  Time stored_at;
  std::optional<std::pair<Address, uint64_t>> kept_for;  // and its token, until anyone is stored
  RateLimit introductions;
  RateLimit unchecked;  // of those
  std::array<Slot, kEntriesPerCall> slots;
};

struct Call {
  std::list<Room*> rooms;  // oldest first
  RateLimit crossings;     // limits messages from one room to another
};

inline RoomKey key_of(const Request& request) {
  return request.warrant ? RoomKey(request.warrant->key) : std::nullopt;
}

inline Warrant::Wish wish_of(const Request& request) {
  return request.warrant ? request.warrant->wish : Warrant::Wish::kPlace;
}

// All rooms of a server, divided into shards. Any access to a call needs a Hold on its shard.
class Rooms {
 public:
  class Hold {
   public:
    Hold(Rooms& rooms, size_t shard);
    Hold(const Hold&) = delete;
    ~Hold();

    // Locks every shard if the request may need more than one. That is so when a call changes its
    // id with its invite, and when a full server looks for room anywhere. Pointers that were found
    // before are then invalid.
    void widen_for(const Request& request);

    // These need widen_for() first.
    bool is_full_for(const Request& request) const;
    // A server cannot tell a member that has missed an invite from a stranger, so on a full server
    // those who wait at a call's door take turns in the rooms that no anchor needs.
    Room* room_to_take_over(const Request& request) const;

   private:
    Rooms& rooms_;
    size_t first_;
    size_t end_;
    // As they were when it was decided which shards to take.
    bool has_all_calls_ = false;
    bool has_all_rooms_ = false;
  };

  Rooms(size_t shards, size_t max_calls, uint64_t seed);

  size_t calls_held() const { return calls_held_; }

  Call* find_call(const CallId& call);
  Room* find(const CallId& call, const RoomKey& key);
  // With `waits`, the room may be taken over until it has had an anchor.
  Room& open(const Request& request, bool waits);
  void close(Room& room);
  void renew(Room& room, Time now, bool by_anchor);
  void expire(size_t shard, Time now, size_t most);
  void note_move(const CallId& from, const CallId& to);
  // Returns false if that call's refusal has already been noted, since its members keep asking.
  bool note_refusal(const CallId& call);
  bool was_refused(const CallId& call) { return shard_of(call).refused.contains(call); }

 private:
  struct Shard {
    explicit Shard(uint64_t seed) : calls(0, SeededHash<CallId>(seed)) {}

    Mutex mutex;
    std::list<Room> rooms;     // least recently stored first
    std::list<Room*> waiting;  // those that never had an anchor, oldest first
    std::unordered_map<CallId, Call, SeededHash<CallId>> calls;
    // The rooms that were not their call's first.
    std::map<std::pair<CallId, RoomKey>, Room*> later_rooms;
    std::set<CallId> refused;
    std::map<CallId, CallId> moved_to;
  };

  Shard& shard_of(const CallId& call) { return shards_[call[kShardByte] % shards_.size()]; }
  // Whether the call is held under that id or a later one. A member that has missed a new invite
  // asks under the old id.
  bool is_held(CallId id);
  void end_turn(Room& room);

  size_t max_calls_;
  std::deque<Shard> shards_;
  std::atomic<size_t> calls_held_ = 0;
  std::atomic<size_t> open_rooms_ = 0;
};

}  // namespace lanternhall::rendezvous
