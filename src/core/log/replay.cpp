#include "core/log/replay.h"

#include <utility>

#include "core/log/store/log_store.h"

namespace lanternhall::control {
namespace {

// A ledger and a store need a verifier and a driver, although a replay only reads.
struct Offline final : Verifier, Driver {
  MemberId id_of(const PublicKey& key) const override { return real_suite().member_id(key); }
  bool verify(const PublicKey& key, ByteView bytes, const Signature& signature) const override {
    return real_suite().verify(key, bytes, signature);
  }
  void send(const Address& /*to*/, ByteView /*datagram*/, Cargo /*cargo*/) override {}
  void write(DiskWrite /*write*/) override {}
  void deliver(MemberId /*speaker*/, const MediaPacket& /*packet*/) override {}
  void notify(const Event& /*event*/) override {}
};

StoredState stretch_after(const StoredSnapshot& start, const StoredState& stored) {
  return {.header = stored.header,
          .snapshot = start,
          .left_out = start.covers,
          .records = stored.read({start.covers, SIZE_MAX}).blobs};
}

uint64_t last_index_deleted_by(const Entry& order, const Ledger& ledger) {
  return ledger.rules() >= Rules::kThird ? std::min(order.seen_index, ledger.last_index())
                                         : ledger.last_index();
}

std::optional<OrderApplied> unindexed_order(const Ledger& ledger, const Entry& entry,
                                            const Outcome& outcome, DoorState door_before) {
  if (outcome.verdict != Verdict::kAccepted || outcome.event) return std::nullopt;
  const auto name_of = [&](MemberId member) {
    const Device* device = ledger.device(member);
    return device ? device->member.name : "";
  };
  const auto order = [&](OrderApplied::Kind kind, uint64_t through = 0) {
    return OrderApplied{kind, name_of(entry.author.member), name_of(outcome.subject), entry.time_ms,
                        through};
  };
  using enum OrderApplied::Kind;
  if (entry.kind == EntryKind::kPromote) return order(kPromote);
  if (entry.kind == EntryKind::kDemote) return order(kDemote);
  if (entry.kind == EntryKind::kUnban) return order(kUnban);
  if (entry.kind == EntryKind::kReplaceInvite) return order(kReplaceInvite);
  if (entry.kind == EntryKind::kSetCouncil) return order(kSetCouncil);
  if (entry.kind == EntryKind::kDeleteChat) {
    OrderApplied deletion = order(kDeleteChat, last_index_deleted_by(entry, ledger));
    deletion.target = entry.name;
    return deletion;
  }
  if (door_before == DoorState::kOpen && ledger.door() == DoorState::kLobby) return order(kLobby);
  return std::nullopt;
}

Forgotten skipped_by(const Entry& reopening, const Ledger& ledger) {
  return {.first = ledger.last_index() - reopening.skipped_indexes + 1,
          .last = ledger.last_index(),
          .by_reopening = true};
}

std::vector<Event> apply(Ledger& ledger, const Entry& entry) {
  const DoorState door = ledger.door();
  const Outcome outcome = ledger.apply(entry);
  std::vector<Event> events = unindexed_events(ledger, entry, outcome, door);
  if (const std::optional<Applied>& own = outcome.event)
    events.insert(events.begin(), entry.is_blank ? Event(Forgotten{own->index, own->index}) : *own);
  return events;
}

}  // namespace

std::vector<Event> unindexed_events(const Ledger& ledger, const Entry& entry,
                                    const Outcome& outcome, DoorState door_before) {
  std::vector<Event> events;
  if (const auto order = unindexed_order(ledger, entry, outcome, door_before)) {
    events.emplace_back(*order);
    if (order->kind == OrderApplied::Kind::kDeleteChat)
      events.emplace_back(ChatDeleted{order->through, order->by});
  }
  if (entry.skipped_indexes > 0) events.emplace_back(skipped_by(entry, ledger));
  return events;
}

std::optional<Device> Replay::run(const StoredState& stored, std::vector<StoredSnapshot> starts,
                                  Position through, MemberId member) const {
  Offline offline;
  Context context{.driver = offline, .random = Random(0)};
  Ledger ledger(offline);
  bool in_doubt = false;
  bool was_stranger = true;  // the ledger may forget the member, but its folder keeps what it saw
  starts.emplace(starts.begin());
  starts.push_back(stored.snapshot);
  for (const StoredSnapshot& start : starts) {
    if (start.covers < ledger.applied() || start.covers > through) continue;
    if (start.covers > ledger.applied()) {
      Ledger later(offline);
      if (!later.restore(start)) continue;
      on_event(ledger.gap_to(later));
      ledger = std::move(later);
      for (const Member& present : ledger.roster().members()) {
        if (!present.is_service) on_present(present.name);
      }
    }
    const LogStore store(context, stretch_after(start, stored));
    while (store.failure().empty() && ledger.applied() < std::min(store.last(), through)) {
      const Entry entry = store.entry_at(ledger.applied() + 1);
      was_stranger &= ledger.device(member) == nullptr;
      const std::vector<Event> events = apply(ledger, entry);
      if (on_grant && entry.kind == EntryKind::kJoin && entry.author.member == member)
        on_grant(entry.grant);
      const bool is_stored = ledger.applied() <= std::max(store.kept(), stored.snapshot.covers);
      if (!is_stored && !std::exchange(in_doubt, true)) on_doubt();
      const Applied* applied = events.empty() ? nullptr : std::get_if<Applied>(events.data());
      if (was_stranger && applied && applied->begins_meeting) on_foreign();
      for (const Event& event : events) on_event(event);
      // Under the rules of 0.5.0, whoever had not said goodbye came back with no event.
      if (applied ? !applied->begins_meeting : entry.kind != EntryKind::kJoin) continue;
      for (const Member& present : ledger.roster().members()) {
        if (!present.is_service && ledger.device(present.id)->incarnation > ledger.meeting_began())
          on_present(present.name);
      }
    }
  }
  if (on_end) on_end(ledger);
  const Device* device = ledger.device(member);
  return device ? std::optional(*device) : std::nullopt;
}

}  // namespace lanternhall::control
