#include "core/tree/slots.h"

#include <algorithm>
#include <utility>

namespace lanternhall::tree {
namespace {

using State = Slot::State;

// An active slot lasts this long after a renewal, unless the child falls wholly silent.
constexpr Duration kEdgeLease = 5s;
// A silent child's slot is taken after this long if an orphan needs it. The shorter time applies to
// the child that the orphan names as its lost parent.
constexpr Duration kReclaimAny = 1s;
constexpr Duration kReclaimAccused = 300ms;
constexpr Duration kRefusalWait = 250ms;
constexpr Duration kPoliteEviction = 500ms;
constexpr int kPartingCopies = 2;

bool yields_to_orphans(const Slot& slot) {
  return slot.state == State::kDraining ||
         (slot.state < State::kActive && slot.plea.planned() && !slot.plea.desperate);
}

}  // namespace

Room Slots::room() const {
  if (retiring_) return {};
  Room room = around_.media.room();
  if (!upstream_.is_root() && around_.media.video_paused()) room.comfortable = room.most = 0;
  return room;
}

uint32_t Slots::vacancies() const {
  const uint32_t most = room().most;
  return most - std::min(most, static_cast<uint32_t>(slots_.size()));
}

bool Slots::feeds(MemberId member) const {
  const auto slot = std::ranges::find(slots_, member, &Slot::child);
  return slot != slots_.end() && slot->state == State::kActive;
}

bool Slots::draws_in(const TreeMap& map, MemberId member) const {
  const int node = map.index_of(member);
  return std::ranges::any_of(slots_, [&](const Slot& slot) {
    return slot.plea.planned() && slot.state != State::kDraining &&
           map.within(node, map.index_of(slot.child));
  });
}

uint32_t Slots::descendants() const {
  uint32_t count = 0;
  for (const Slot& slot : slots_) {
    if (slot.state == State::kCommitted || slot.state == State::kActive)
      count += 1 + slot.descendants;
  }
  return std::min<uint32_t>(count, kMaxMembers);
}

bool Slots::is_above(MemberId member, const Plea& plea) const {
  return member == upstream_.parent() || (!plea.desperate && listener_.will_be_above(member));
}

Slot* Slots::find(MemberId child) {
  for (Slot& slot : slots_) {
    if (slot.child == child) return &slot;
  }
  return nullptr;
}

Slot* Slots::find(MemberId child, Generation generation) {
  Slot* slot = find(child);
  if (slot == nullptr || slot->generation != generation) return nullptr;
  if (around_.now() < slot->expires) return slot;
  free(*slot);
  return nullptr;
}

Slot* Slots::find_or_refuse(MemberId child, Generation generation) {
  Slot* slot = find(child, generation);
  if (slot == nullptr) refuse(child, generation, RefusalReason::kNoSlot);
  return slot;
}

bool Slots::take_if_newest(MemberId child, Generation generation) {
  for (Newest& newest : newest_) {
    if (newest.child != child) continue;
    if (generation < newest.generation || (generation == newest.generation && !newest.honoured))
      return false;
    newest = {child, generation};
    return true;
  }
  if (newest_.size() >= 2 * kMaxMembers) {
    std::erase_if(newest_, [&](const Newest& newest) {
      return around_.transport.find(newest.child) == nullptr;
    });
  }
  newest_.push_back({child, generation});
  return true;
}

void Slots::honour(MemberId child, Generation generation) {
  for (Newest& newest : newest_) {
    if (newest.child == child && newest.generation == generation) newest.honoured = true;
  }
}

bool Slots::holds(MemberId child, Generation generation) const {
  const auto slot = std::ranges::find(slots_, child, &Slot::child);
  return slot != slots_.end() && slot->generation == generation;
}

Slot* Slots::grant(MemberId child, Generation generation, Duration lease, const Plea& plea) {
  if (Slot* repeated = find(child, generation)) return repeated;
  const auto refused = [&](RefusalReason reason) {
    refuse(child, generation, reason);
    return nullptr;
  };
  if (!take_if_newest(child, generation)) return refused(RefusalReason::kStale);
  if (const Slot* older = find(child)) free(*older);
  // Only a planned move is refused for coming from above. A rescue may come from this peer's own
  // parent, such as a host that this peer is about to replace.
  if (plea.planned() && is_above(child, plea)) return refused(RefusalReason::kAncestor);
  if (plea.planned() && !upstream_.fed()) return refused(RefusalReason::kUnfed);
  if (!retiring_ && (!plea.planned() || plea.desperate)) make_room_for(child, plea);

  const Room now = room();
  const bool video = slots_.size() < now.most;
  if (!video && !(plea.desperate && slots_.size() < now.audio_only)) {
    return refused(RefusalReason::kFull);
  }
  listener_.before_slot_granted(child);
  slots_.push_back({.child = child,
                    .generation = generation,
                    .expires = around_.now() + lease,
                    .nonce = around_.context.random.next(),
                    .plea = plea,
                    .room = plea.spare,
                    .surplus_since = video ? kNever : kLongAgo});
  around_.trace({.kind = TraceKind::kSlotGranted,
                 .other = child,
                 .generation = generation,
                 .detail = video ? now.most : now.audio_only,
                 .lease = lease});
  return &slots_.back();
}

// An orphan takes precedence over a child that only wants a better place, and over children that
// are leaving or probably dead.
void Slots::make_room_for(MemberId child, const Plea& plea) {
  const Room now = room();
  if (slots_.size() < now.most) return;
  const auto revoke_first = [&](auto expendable) {
    const auto slot = std::find_if(slots_.begin(), slots_.end(), expendable);
    if (slot == slots_.end()) return false;
    revoke(*slot);
    return true;
  };
  // A leaving relay still feeds the asker, so it goes only if the asker then gets its slot.
  const bool one_is_enough = slots_.size() <= (plea.desperate ? now.audio_only : now.most);
  const bool freed =
      revoke_first([](const Slot& slot) { return slot.state == State::kDraining; }) ||
      revoke_first(yields_to_orphans) || revoke_first([&](const Slot& slot) {
        const bool accused = slot.child == plea.parent_gone;
        return slot.state == State::kActive &&
               ((accused && slot.retiring && one_is_enough) ||
                silence_of(slot.child) > (accused ? kReclaimAccused : kReclaimAny));
      });
  // The only free room may be below the orphan. It then trades places with a leaf, if that is
  // enough. A member whose audio is late may trade with a child that is far away.
  if (!freed && plea.desperate && plea.spare > 0 && slots_.size() == now.audio_only &&
      upstream_.fed()) {
    const Slot* far = find(listener_.trade_for(child));
    if (far != nullptr && far->state == State::kActive) return send_away(*far, child);
    trade_a_leaf_for(child);
  }
}

// The leaf is sent straight to the orphan, so one that has a direct path there goes first.
void Slots::trade_a_leaf_for(MemberId orphan) {
  const Contact* asker = around_.transport.find(orphan);
  const Slot* leaf = nullptr;
  for (const Slot& slot : slots_) {
    // A child that has yet to renew may be a relay.
    if (slot.state != State::kActive || !slot.renewed || slot.descendants > 0 || slot.room > 0) {
      continue;
    }
    const Contact* child = around_.transport.find(slot.child);
    const bool meets =
        asker != nullptr && child != nullptr && can_meet(asker->profile, child->profile);
    if (leaf == nullptr || meets) leaf = &slot;
    if (meets) break;
  }
  if (leaf != nullptr) send_away(*leaf, orphan);
}

// The refusal is sent twice, since the slot is freed and cannot repeat it. Without it the child
// would wait out a silence and then guess.
void Slots::send_away(const Slot& slot, MemberId next_parent) {
  const Refusal refusal{slot.generation, RefusalReason::kNoSlot, kRefusalWait, next_parent};
  for (int copy = 0; copy < kPartingCopies; ++copy) around_.send(slot.child, refusal);
  free(slot);
}

void Slots::on(MemberId from, const Prepare& prepare) {
  const Plea plea{Approach::kMove, prepare.pressed};
  if (const Slot* slot = grant(from, prepare.generation, prepare.lease, plea)) {
    around_.send(from, Grant{slot->generation, slot->nonce});
    around_.run_soon();
  }
}

void Slots::on(MemberId from, const Probe& probe) {
  Slot* slot = find_or_refuse(from, probe.generation);
  if (slot != nullptr && is_above(from, slot->plea)) return revoke(*slot, RefusalReason::kAncestor);
  // Without a live feed we do not echo, and the child's probe fails.
  if (slot == nullptr || probe.echo != slot->nonce || !upstream_.fed()) return;
  if (slot->state == State::kReserved) slot->state = State::kProbed;
  around_.send(from, ProbeEcho{probe.generation, probe.nonce, upstream_.position_after_move(),
                               probe.padding});
}

void Slots::on(MemberId from, const Commit& commit) {
  Slot* slot = find_or_refuse(from, commit.generation);
  if (slot == nullptr || slot->state == State::kReserved) return;
  // The child is above this peer, so the label that it holds back is this peer's too. No other
  // commit here could succeed until it gives up.
  if (slot->state < State::kActive && is_above(from, slot->plea)) {
    return revoke(*slot, RefusalReason::kAncestor);
  }
  this->commit(*slot, commit.position, commit.cursors, commit.page);
}

// If the feed can start at once, it serves as the answer, and no grant is sent.
void Slots::grant_at_once(MemberId child, const auto& ask, const Plea& plea) {
  Slot* slot = grant(child, ask.generation, ask.lease, plea);
  if (slot == nullptr) return;
  commit(*slot, ask.position, ask.cursors, ask.page);
  if (slot->state == State::kCommitted) around_.send(child, Grant{slot->generation, slot->nonce});
}

void Slots::on(MemberId from, const Rescue& rescue) {
  grant_at_once(from, rescue,
                {Approach::kRescue, rescue.desperate, rescue.lost_parent, rescue.spare});
}

void Slots::on(MemberId from, const Booking& booking) {
  grant_at_once(from, booking, {Approach::kBooking, true, booking.leaving_parent});
}

void Slots::on(MemberId from, const Hail& hail) {
  // A silent child may be the parent that the asker has lost.
  const auto firm = std::ranges::count_if(slots_, [&](const Slot& slot) {
    return slot.child != from && !yields_to_orphans(slot) &&
           silence_of(slot.child) <= kReclaimAccused;
  });
  const bool ahead = upstream_.fed() && upstream_.position().leads(hail.position, kRescueLead);
  const bool other_root = upstream_.fed() && upstream_.epoch() != hail.position.label.epoch;
  around_.send(from, HailReply{ahead, ahead || other_root, firm < room().most,
                               firm < room().audio_only, retiring_});
}

void Slots::commit(Slot& slot, const Position& position, ByteView cursors, Page page) {
  if (slot.state > State::kCommitted) return;
  slot.pages.resize(page.last + 1);
  slot.pages[page.number].emplace(cursors.begin(), cursors.end());
  Bytes joined;
  for (const std::optional<Bytes>& part : slot.pages) {
    if (!part) return;
    joined.insert(joined.end(), part->begin(), part->end());
  }
  slot.state = State::kCommitted;
  slot.position = position;
  slot.cursors = std::move(joined);
  any_committed_ = true;
  open_committed();
}

void Slots::open_committed() {
  if (!any_committed_ || !upstream_.fed() || (upstream_.is_root() && !upstream_.beat())) return;
  any_committed_ = false;
  const Position& own = upstream_.position();
  for (Slot& slot : slots_) {
    if (slot.state != State::kCommitted || around_.now() >= slot.expires) continue;
    if (!own.label.better_than(slot.position.label) ||
        (!slot.plea.planned() && !own.leads(slot.position, kRescueLead))) {
      any_committed_ = true;
      continue;
    }
    slot.state = State::kActive;
    slot.pages.clear();
    // Never before the grant's lease ends, since the child may swap until then.
    renew_lease(slot, std::max(slot.expires - around_.now(), kEdgeLease));
    around_.context.place.children.push_back(slot.child);
    around_.media.open_feed(slot.child, slot.cursors, slot.position.label.epoch != Epoch{});
  }
}

void Slots::on(MemberId from, const Release& release) {
  Slot* slot = find(from, release.generation);
  if (slot == nullptr) {
    take_if_newest(from, release.generation);  // it may have overtaken its own ask
  } else if (!release.drain) {
    if (slot->state != State::kDraining) free(*slot);
  } else if (slot->state == State::kActive) {
    slot->state = State::kDraining;
    slot->expires = around_.now() + kDrain;
    close_feed(from);
  }
}

void Slots::on(MemberId from, const Renew& renew) {
  Slot* slot = find_or_refuse(from, renew.generation);
  if (slot == nullptr || slot->state != State::kActive) return;
  renew_lease(*slot, kEdgeLease);
  slot->renewed = true;
  slot->position.label.epoch = renew.epoch;
  slot->descendants = renew.descendants;
  slot->room = renew.room;
  slot->retiring = renew.retiring;
  slot->standing_by = renew.standing_by;
}

void Slots::renew_lease(Slot& slot, Duration lease) {
  slot.expires = around_.now() + lease;
  around_.trace({.kind = TraceKind::kSlotRenewed,
                 .other = slot.child,
                 .generation = slot.generation,
                 .lease = lease});
}

void Slots::on_member_gone(MemberId member) {
  if (const Slot* slot = find(member)) free(*slot);
}

bool Slots::stamp(MemberId child, bool brisk, Message& message) {
  Slot* slot = find(child);
  if (slot == nullptr || slot->state != State::kActive || around_.now() >= slot->expires ||
      (upstream_.is_root() && !upstream_.beat())) {
    return false;
  }
  FeedHeader header = upstream_.header_for(child, slot->generation, slot->position.label.epoch);
  header.serial = ++slot->serial;
  header.rhythm.brisk = brisk;
  encode(message, header);
  around_.trace({.kind = TraceKind::kFeedSent,
                 .other = child,
                 .generation = slot->generation,
                 .epoch = upstream_.epoch()});
  return true;
}

void Slots::refuse(MemberId child, Generation generation, RefusalReason reason) {
  Refusal refusal{.generation = generation, .reason = reason, .wait = kRefusalWait};
  if (reason == RefusalReason::kFull) refusal.try_instead = listener_.refer(child);
  around_.send(child, refusal);
}

void Slots::revoke(const Slot& slot, RefusalReason reason) {
  refuse(slot.child, slot.generation, reason);
  free(slot);
}

void Slots::close_feed(MemberId child) {
  std::erase(around_.context.place.children, child);
  around_.media.close_feed(child);
}

void Slots::free(const Slot& slot) {
  if (slot.state == State::kActive) close_feed(slot.child);
  around_.trace(
      {.kind = TraceKind::kSlotFreed, .other = slot.child, .generation = slot.generation});
  slots_.erase(slots_.begin() + (&slot - slots_.data()));
}

void Slots::close_all(const std::function<MemberId(MemberId child)>& next_parent) {
  while (!slots_.empty()) send_away(slots_.back(), next_parent(slots_.back().child));
}

Duration Slots::silence_of(MemberId child) const {
  const Contact* contact = around_.transport.find(child);
  return contact != nullptr ? around_.now() - contact->last_heard : Duration::max();
}

void Slots::tick() {
  for (size_t i = slots_.size(); i-- > 0;) {
    const Slot& slot = slots_[i];
    if (around_.now() >= slot.expires) {
      free(slot);
    } else if (silence_of(slot.child) > kSilentEdge + 2 * around_.round_trip(slot.child)) {
      revoke(slot);
    }
  }
  open_committed();
  if (retiring_) return;
  find_surplus();
  shed_overload();
  for (Slot& slot : slots_) {
    if (slot.state == State::kActive && slot.surplus_since != kNever) {
      evict(slot);
    }
  }
}

// Decides who stays when not all children can: first those who pass the feed on to the most
// members, and then those who could pass it on.
int Slots::claim_to_stay(const Slot& slot) const {
  if (silence_of(slot.child) > kReclaimAccused) return -1;
  return 2 * static_cast<int>(slot.descendants) + (slot.room > 0 ? 1 : 0);
}

// Those beyond the room are asked to move. Meanwhile they get what video is left.
void Slots::find_surplus() {
  const uint32_t most = room().most;
  for (Slot& slot : slots_) {
    if (slot.state != State::kActive) continue;
    const auto ahead = [&](const Slot& other) {
      return other.state == State::kActive &&
             std::pair(claim_to_stay(other), &std::as_const(slot)) >
                 std::pair(claim_to_stay(slot), &other);
    };
    const bool surplus =
        slots_.size() > most && std::count_if(slots_.begin(), slots_.end(), ahead) >= most;
    slot.surplus_since = surplus ? std::min(slot.surplus_since, around_.now()) : kNever;
  }
}

// Where not even audio fits, everyone below suffers, so those who have not moved are sent away.
void Slots::shed_overload() {
  const uint32_t fit = room().bearable;
  overloaded_since_ = slots_.size() > fit ? std::min(overloaded_since_, around_.now()) : kNever;
  if (overloaded_since_ > around_.now() - 2 * kPoliteEviction) return;
  while (slots_.size() > fit) {
    revoke(*std::ranges::min_element(slots_, {}, [&](const Slot& slot) {
      return std::pair(slot.state == State::kActive, claim_to_stay(slot));
    }));
  }
}

void Slots::evict(Slot& slot) {
  if (around_.now() - slot.evicted_at < kPoliteEviction / (slot.descendants > 0 ? 4 : 1)) return;
  slot.evicted_at = around_.now();
  around_.send(slot.child, Advice{around_.self()});
}

}  // namespace lanternhall::tree
