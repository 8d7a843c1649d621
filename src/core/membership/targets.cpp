#include "core/membership/targets.h"

#include "core/membership/names.h"

namespace lanternhall::control {

Targets targets_of(const Request& order, const Ledger& ledger) {
  const auto is_meant = [&](std::string_view name) { return look_alike(name, order.target); };
  Targets targets;
  if (order.kind == RequestKind::kUnban) {
    if (const Device* banned = ledger.last_banned(is_meant)) targets.push_back(banned->member.id);
    return targets;
  }
  if (order.kind == RequestKind::kAdmit || order.kind == RequestKind::kTurnAway) {
    const Visitor* visitor = ledger.lobby().waiting(order.target);
    if (!visitor && order.kind == RequestKind::kTurnAway)
      visitor = ledger.lobby().expected(order.target);
    if (visitor) targets.push_back(visitor->run.member);
    return targets;
  }
  const Member* meant = ledger.roster().find_by_sight(order.target);
  // An unmute applies to the name, whose mute the visitor would otherwise inherit.
  if (const Visitor* visitor = ledger.lobby().expected(order.target);
      visitor && !meant && order.kind != RequestKind::kUnmute) {
    targets.push_back(visitor->run.member);
    return targets;
  }
  if (!meant && order.kind != RequestKind::kPromote) {
    if (const Device* last = ledger.last_holder(is_meant).device) meant = &last->member;
  }
  if (!meant) return targets;
  targets.push_back(meant->id);
  if (order.kind != RequestKind::kUnmute) return targets;
  for (const MemberId id : muted_namesakes(order.target, targets, ledger)) {
    if (!targets.full()) targets.push_back(id);
  }
  return targets;
}

Targets muted_namesakes(std::string_view name, const Targets& besides, const Ledger& ledger) {
  Targets namesakes;
  for (const auto& [id, device] : ledger.devices()) {
    const bool away = device.presence == Presence::kLeft || device.presence == Presence::kExpired;
    if (away && device.member.muted && !besides.contains(id) && !namesakes.full() &&
        look_alike(device.member.name, name)) {
      namesakes.push_back(id);
    }
  }
  return namesakes;
}

std::string_view name_as_held(const Member& member, std::string_view typed, const Ledger& ledger) {
  if (look_alike(member.name, typed)) return member.name;
  std::vector<std::string_view> spellings;
  ledger.last_holder([&](std::string_view name) {
    if (look_alike(name, typed)) spellings.push_back(name);
    return false;
  });
  for (const std::string_view spelling : spellings) {
    const Device* last =
        ledger.last_holder([&](std::string_view name) { return name == spelling; }).device;
    if (last && last->member.id == member.id) return spelling;
  }
  return member.name;
}

std::vector<Entry> orders_for_person(const Entry& order, const Ledger& ledger) {
  const bool kicks = order.kind == EntryKind::kKick;
  const Device* target = order.targets.empty() ? nullptr : ledger.device(order.targets[0]);
  if (!target ||
      (kicks ? target->member.id == order.author.member : order.kind != EntryKind::kDemote))
    return {order};
  std::vector<Entry> orders;
  for (const Device* promoted : ledger.person_of(*target).promoted_besides(target)) {
    Entry& demotion = orders.emplace_back(Entry{.kind = EntryKind::kDemote,
                                                .author = order.author,
                                                .follows_name = true,
                                                .seen = order.seen});
    demotion.targets.push_back(promoted->member.id);
  }
  if (orders.empty() ||
      (target->presence != Presence::kKicked && (kicks || target->member.chairs()))) {
    orders.push_back(order);
  }
  orders.back().token = order.token;
  return orders;
}

std::vector<Entry> refusals_before(const Entry& kick, const Ledger& ledger) {
  const Device* target = ledger.target_of(kick);
  std::vector<Entry> refusals;
  for (const Device* other : ledger.person_of(*target).devices) {
    if (other == target || other->is_shut_out()) continue;
    refusals.push_back({.kind = EntryKind::kRefusal,
                        .author = {other->member.id, other->boot},
                        .number = static_cast<uint64_t>(Verdict::kAccountBanned)});
  }
  return refusals;
}

}  // namespace lanternhall::control
