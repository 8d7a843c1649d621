#include "core/rendezvous/rooms.h"

#include <utility>

namespace lanternhall::rendezvous {
namespace {

// By each shard.
constexpr size_t kRefusalsRemembered = 16'384;
constexpr size_t kMovesRemembered = 16'384;
constexpr size_t kMovesFollowed = 16;
// A call has a second room just after a kick, or while someone calls with an earlier invite.
constexpr size_t kRoomsForEachCall = 2;

}  // namespace

Rooms::Hold::Hold(Rooms& rooms, size_t shard) : rooms_(rooms), first_(shard), end_(shard + 1) {
  rooms.shards_[shard].mutex.lock();
}

Rooms::Hold::~Hold() {
  for (size_t shard = first_; shard < end_; ++shard) rooms_.shards_[shard].mutex.unlock();
}

void Rooms::Hold::widen_for(const Request& request) {
  const size_t most = rooms_.max_calls_;
  has_all_calls_ = rooms_.calls_held_ >= most;
  has_all_rooms_ = rooms_.open_rooms_ >= kRoomsForEachCall * most;
  const bool moves = request.warrant && request.warrant->destination;
  if (!moves && !has_all_calls_ && !has_all_rooms_) return;

  Shard& own = rooms_.shards_[first_];
  const bool has_room = rooms_.find(request.call, key_of(request)) != nullptr;
  const bool may_be_owed_room = !has_room && (own.moved_to.contains(request.call) ||
                                              (has_all_rooms_ && own.calls.contains(request.call)));
  if (!(moves ? has_room : may_be_owed_room)) return;
  own.mutex.unlock();
  for (Shard& shard : rooms_.shards_) shard.mutex.lock();
  first_ = 0;
  end_ = rooms_.shards_.size();
}

bool Rooms::Hold::is_full_for(const Request& request) const {
  return has_all_rooms_ || (has_all_calls_ && !rooms_.is_held(request.call));
}

Room* Rooms::Hold::room_to_take_over(const Request& request) const {
  if (!has_all_rooms_ || !rooms_.is_held(request.call)) return nullptr;
  Room* oldest = nullptr;
  for (const Shard& shard : rooms_.shards_) {
    if (shard.waiting.empty()) continue;
    Room* const room = shard.waiting.front();
    if (oldest == nullptr || room->stored_at < oldest->stored_at) oldest = room;
  }
  return oldest;
}

Rooms::Rooms(size_t shards, size_t max_calls, uint64_t seed) : max_calls_(max_calls) {
  while (shards_.size() < shards) shards_.emplace_back(seed);
}

Call* Rooms::find_call(const CallId& call) {
  Shard& shard = shard_of(call);
  const auto found = shard.calls.find(call);
  return found == shard.calls.end() ? nullptr : &found->second;
}

Room* Rooms::find(const CallId& call, const RoomKey& key) {
  const Call* const known = find_call(call);
  if (known == nullptr) return nullptr;
  if (known->rooms.front()->key == key) return known->rooms.front();
  const Shard& shard = shard_of(call);
  const auto found = shard.later_rooms.find({call, key});
  return found == shard.later_rooms.end() ? nullptr : found->second;
}

bool Rooms::is_held(CallId id) {
  for (size_t moves = 0; moves <= kMovesFollowed; ++moves) {
    if (find_call(id) != nullptr) return true;
    const Shard& shard = shard_of(id);
    const auto move = shard.moved_to.find(id);
    if (move == shard.moved_to.end()) break;
    id = move->second;
  }
  return false;
}

Room& Rooms::open(const Request& request, bool waits) {
  Shard& shard = shard_of(request.call);
  Room& room = shard.rooms.emplace_back(Room{request.call, key_of(request)});
  room.age = std::prev(shard.rooms.end());
  if (waits) room.turn = shard.waiting.insert(shard.waiting.end(), &room);
  Call& call = shard.calls[request.call];
  if (!call.rooms.empty()) shard.later_rooms.emplace(std::pair(room.call, room.key), &room);
  room.place = call.rooms.insert(call.rooms.end(), &room);
  ++open_rooms_;
  if (call.rooms.size() == 1) ++calls_held_;
  shard.refused.erase(request.call);
  return room;
}

void Rooms::end_turn(Room& room) {
  if (const auto turn = std::exchange(room.turn, {})) shard_of(room.call).waiting.erase(*turn);
}

void Rooms::close(Room& room) {
  end_turn(room);
  Shard& shard = shard_of(room.call);
  Call& call = shard.calls[room.call];
  call.rooms.erase(room.place);
  --open_rooms_;
  if (call.rooms.empty()) {
    --calls_held_;
    shard.calls.erase(room.call);
  }
  shard.later_rooms.erase({room.call, room.key});
  shard.rooms.erase(room.age);
}

void Rooms::renew(Room& room, Time now, bool by_anchor) {
  std::list<Room>& rooms = shard_of(room.call).rooms;
  rooms.splice(rooms.end(), rooms, room.age);
  room.stored_at = now;
  if (by_anchor) end_turn(room);
}

void Rooms::expire(size_t shard, Time now, size_t most) {
  std::list<Room>& rooms = shards_[shard].rooms;
  for (; most > 0 && !rooms.empty() && rooms.front().stored_at + kAnchorLifetime <= now; --most)
    close(rooms.front());
}

void Rooms::note_move(const CallId& from, const CallId& to) {
  std::map<CallId, CallId>& moved_to = shard_of(from).moved_to;
  if (moved_to.size() == kMovesRemembered) moved_to.clear();
  if (from != to) moved_to[from] = to;
}

bool Rooms::note_refusal(const CallId& call) {
  std::set<CallId>& refused = shard_of(call).refused;
  if (refused.size() == kRefusalsRemembered) refused.clear();
  return refused.insert(call).second;
}

}  // namespace lanternhall::rendezvous
