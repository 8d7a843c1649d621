#include "core/log/replica/access_list.h"

#include <set>
#include <utility>

#include "core/log/replica/keeper_link.h"

namespace lanternhall::control {
namespace {

using keeper::Change;

// An entry has room for two more, which tell of its meeting. Only a kick that release 0.6.0 has
// logged can need more, since JoinPolicy gives each other device of the person its own entry.
constexpr size_t kMostChangesOfAccess = 3;

static_assert(static_cast<int>(keeper::Door::kLocked) == static_cast<int>(DoorState::kLocked));

std::optional<Change> change_by_order(const Entry& order, MemberId target,
                                      const CipherSuite& suite) {
  switch (order.kind) {
    case EntryKind::kKick:
      return Change::ban(target);
    case EntryKind::kUnban:
      return Change::unban(target);
    case EntryKind::kPromote:
      return Change::promote(target);
    case EntryKind::kDemote:
      return Change::demote(target);
    case EntryKind::kReplaceInvite:
      return Change::link(suite, order.secret);
    case EntryKind::kDoor:
      return Change::set_door(keeper::Door{order.setting});
    case EntryKind::kWhoMayJoin:
      return Change{order.setting != 0 ? Change::Kind::kDemandGrants : Change::Kind::kWaiveGrants};
    case EntryKind::kDeleteChat:
      return Change::deletion(order.seen);
    default:
      return std::nullopt;
  }
}

std::optional<Change> change_by(const Warrant& warrant, const Ledger& ledger,
                                const CipherSuite& suite) {
  Entry order{.kind = warrant.kind};
  order.secret = ledger.secret().value_or(Secret{});
  order.setting = warrant.setting;
  std::optional<Change> change = change_by_order(order, warrant.target, suite);
  if (change)
    change->endorsement = {warrant.author, warrant.consent.nonce, warrant.consent.signature};
  return change;
}

// What the keeper makes of the entry itself. Any other difference is settled by steps_between().
std::optional<Change> change_by(const Entry& entry, const Outcome& outcome, const Ledger& ledger,
                                const CipherSuite& suite) {
  if (outcome.verdict != Verdict::kAccepted) return std::nullopt;
  if (entry.kind == EntryKind::kJoin) return Change::admit(outcome.subject);
  if (entry.kind == EntryKind::kInviteCode && entry.secret != kDoorShut)
    return Change::code(suite, entry.secret);
  std::optional<Change> change = change_by_order(entry, outcome.subject, suite);
  if (const std::optional<Consent>& consent = entry.consent; change && consent) {
    change->endorsement = {ledger.device(entry.author.member)->key, consent->nonce,
                           consent->signature};
  }
  return change;
}

// Follows AccessList::apply_unchecked().
Listing listing_after(const Change& change, MemberId member, Listing before) {
  using enum Listing;
  if (change.kind == Change::Kind::kLink) return before == kFormerGuest ? kLapsed : before;
  if (change.member != member) return before;
  switch (change.kind) {
    case Change::Kind::kAdmit:
      return std::max(before, kGuest);
    case Change::Kind::kBan:
      return kBanned;
    case Change::Kind::kUnban:
      return kLapsed;
    case Change::Kind::kPromote:
      return kModerator;
    case Change::Kind::kDemote:
      return before == kModerator ? kGuest : before;
    default:
      return before;
  }
}

// The changes that need no signature and take a member from one listing to another. Only a new link
// makes a member lapse at the keeper. So one that lapses in another way, as an absent moderator
// does who is demoted, is forgotten there, and then recalled.
std::vector<Change> steps_between(MemberId member, Listing from, Listing to) {
  using enum Listing;
  if (from == to || to == kModerator || (from == kNone && to == kLapsed)) return {};
  if (to == kBanned) return {Change::ban(member)};
  if (to == kGuest) return {Change::admit(member)};
  if (to == kFormerGuest && from == kGuest) return {Change::leave(member)};
  if (to == kFormerGuest) return {Change::admit(member), Change::leave(member)};
  return {Change::forget(member)};
}

Change recall_by_self(MemberId member, Position reads_after, const PeerConfig& config) {
  const CipherSuite& suite = *config.suite;
  Change change = Change::recall(member, reads_after);
  change.endorsement =
      keeper::endorse(suite, suite.signing_key(config.identity), record_of(config), change, 0);
  return change;
}

}  // namespace

Listing listing_of(MemberId member, const Ledger& ledger) {
  const Device* device = ledger.device(member);
  if (!device) return Listing::kNone;
  if (device->presence == Presence::kKicked) return Listing::kBanned;
  if (device->member.appointed()) return Listing::kModerator;
  if (device->is_barred) return Listing::kNone;
  // To admit a device that the keeper has forgotten would lose where it may read from.
  if (device->was_barred || ledger.has_lapsed(member)) return Listing::kLapsed;
  return device->is_former_guest() ? Listing::kFormerGuest : Listing::kGuest;
}

std::vector<Change> apply_for_keeper(const Entry& entry, Ledger& ledger, const CipherSuite& suite) {
  const auto present = [&] {
    return std::ranges::count(ledger.roster().members(), false, &Member::is_service);
  };
  const auto is_meeting = [&] { return ledger.in_session() && present() > 0; };
  const auto [before, was_meeting] = std::pair(present(), is_meeting());
  std::vector<std::pair<MemberId, Listing>> listed;
  if (!has_text(entry.kind)) {
    for (const auto& [id, device] : ledger.devices())
      listed.emplace_back(id, listing_of(id, ledger));
  }
  const Outcome outcome = ledger.apply(entry);
  std::vector<Change> changes;
  const std::optional<Change> own = change_by(entry, outcome, ledger, suite);
  if (own) changes.push_back(*own);
  if (own && own->kind == Change::Kind::kBan && ledger.kick_leaves_door_open())
    changes.push_back({.kind = Change::Kind::kNoCode});
  for (const auto& [id, listing] : listed) {
    const Listing from = own ? listing_after(*own, id, listing) : listing;
    for (const Change& step : steps_between(id, from, listing_of(id, ledger))) {
      if (changes.size() < kMostChangesOfAccess) changes.push_back(step);
    }
  }
  if (ledger.meeting_began() == ledger.applied()) changes.push_back(Change::meeting());
  if (present() == before && is_meeting() == was_meeting) return changes;
  changes.push_back({.kind = Change::Kind::kPresence,
                     .member = outcome.subject,
                     .presence = {.started = is_meeting() && !was_meeting,
                                  .joined = present() > before,
                                  .left = present() < before,
                                  .ended = was_meeting && !is_meeting(),
                                  .time_ms = entry.time_ms}});
  return changes;
}

keeper::Entry entry_for_keeper(Term term, ByteView body) {
  Entry blank = decode_trusted(body);
  blank.is_blank = true;
  return {term, {body.begin(), body.end()}, {}, body.size() - encode(blank).size()};
}

std::vector<Change> access_list(const Ledger& ledger, const PeerConfig& config) {
  const CipherSuite& suite = *config.suite;
  std::vector<Change> list;
  // The links that are listed below turn these members into strangers, who keep only their right to
  // read earlier text.
  for (const auto& [id, device] : ledger.devices()) {
    if (listing_of(id, ledger) != Listing::kLapsed) continue;
    list.insert(list.end(),
                {Change::meeting(device.reads_after), Change::admit(id), Change::leave(id)});
  }
  for (const Secret& secret : ledger.retired_secrets()) list.push_back(Change::link(suite, secret));
  list.push_back(Change::link(suite, ledger.secret().value_or(config.call_secret)));
  for (const auto& [id, device] : ledger.devices()) {
    const Listing listing = listing_of(id, ledger);
    if (listing <= Listing::kLapsed) continue;
    list.push_back(Change::meeting(device.reads_after));
    list.push_back(listing == Listing::kBanned ? Change::ban(id) : Change::admit(id));
    if (listing == Listing::kModerator) list.push_back(Change::promote(id));
    if (listing == Listing::kFormerGuest) list.push_back(Change::leave(id));
  }
  list.push_back(Change::meeting(ledger.meeting_began()));
  if (ledger.demands_grants()) list.push_back({Change::Kind::kDemandGrants});
  list.push_back(Change::deletion(ledger.deleted_through()));
  list.push_back(Change::set_door(static_cast<keeper::Door>(ledger.ordered_door())));
  if (const std::optional<Secret>& code = ledger.invite_code(); code && code != kDoorShut)
    list.push_back(Change::code(suite, *code));
  return list;
}

std::vector<Change> warrants_of(const Ledger& ledger, const CipherSuite& suite) {
  std::vector<Change> orders;
  for (const Warrant& warrant : ledger.warrants()) {
    if (const std::optional<Change> change = change_by(warrant, ledger, suite))
      orders.push_back(*change);
  }
  return orders;
}

std::optional<keeper::Authority> authority_of(MemberId member, const Ledger& ledger,
                                              const PeerConfig& config) {
  if (!ledger.deed()) return std::nullopt;
  keeper::Authority authority{salt_of(config), *ledger.deed()};
  const std::span warrants = ledger.warrants();
  // The member shows its latest promotion, since a backup may have a demotion that followed the
  // others. Each sponsor's first promotion was signed by one whose own came earlier still.
  while (member != ledger.owner() && member != ledger.deed()->founder &&
         !authority.promotions.full()) {
    const Warrant* shown = nullptr;
    for (const Warrant& one : warrants) {
      const bool promotes = one.kind == EntryKind::kPromote && one.target == member;
      if (promotes && (!shown || authority.promotions.empty())) shown = &one;
    }
    if (!shown) break;
    authority.promotions.push_back({shown->author, shown->consent.nonce, shown->consent.signature});
    member = config.suite->member_id(shown->author);
  }
  for (auto last = warrants.rbegin(); last != warrants.rend() && !authority.kicked.full(); ++last) {
    const Device* target = ledger.device(last->target);
    if (last->kind == EntryKind::kKick && target && target->presence == Presence::kKicked)
      authority.kicked.push_back(last->target);
  }
  return authority;
}

std::vector<Change> recalls(const Ledger& ledger, const LogStore& store, const PeerConfig& config) {
  std::vector<Change> changes;
  for (const auto& [id, device] : ledger.devices()) {
    // Release 0.5.0 gave its terms no tags, and later releases tag all but a log's first entry.
    if (ledger.has_lapsed(id) && store.tag_at(device.reads_after + 2) == TermTag::kUnknown)
      changes.push_back(recall_by_self(id, device.reads_after, config));
  }
  if (!changes.empty()) changes.push_back(recall_by_self(kNobody, 0, config));
  return changes;
}

std::vector<Change> recalls_after(std::span<const Change> changes, const Ledger& ledger,
                                  const PeerConfig& config) {
  std::vector<Change> lapsed;
  for (const Change& change : changes) {
    const Device* device = ledger.device(change.member);
    const bool unbans = change.kind == Change::Kind::kUnban;
    if (!device || (!unbans && change.kind != Change::Kind::kForget)) continue;
    for (const Device* each : unbans ? ledger.person_of(*device).devices : std::vector{device}) {
      if (listing_of(each->member.id, ledger) == Listing::kLapsed)
        lapsed.push_back(recall_by_self(each->member.id, each->reads_after, config));
    }
  }
  return lapsed;
}

Promotions promotions_of(MemberId member, const Ledger& ledger, const CipherSuite& suite) {
  Promotions promotions;
  std::set<MemberId> promoted;
  const std::vector newest_first(ledger.warrants().rbegin(), ledger.warrants().rend());
  for (const Warrant& warrant : newest_first) {
    if (warrant.kind != EntryKind::kPromote || warrant.target != member || promotions.full())
      continue;
    promotions.push_back(warrant);
    promoted.insert(std::exchange(member, suite.member_id(warrant.author)));
  }
  for (const Warrant& warrant : newest_first) {
    if (warrant.kind == EntryKind::kUnban && promoted.erase(warrant.target) > 0 &&
        !promotions.full())
      promotions.push_back(warrant);
  }
  return promotions;
}

bool is_promoted(MemberId member, const Promotions& promotions, const Ledger& ledger,
                 const PeerConfig& config) {
  const CipherSuite& suite = *config.suite;
  std::vector<Warrant> missed;
  for (const Warrant& order : promotions) {
    // If the ledger has already applied this order, it knows better what has become of it.
    const auto is_same = [&](const Warrant& known) {
      return known.consent.signature == order.consent.signature;
    };
    const std::optional<Change> change = change_by(order, ledger, suite);
    if (std::ranges::none_of(ledger.warrants(), is_same) && change &&
        keeper::is_endorsed(suite, record_of(config), *change))
      missed.push_back(order);
  }
  std::set<std::pair<EntryKind, MemberId>> proved;
  const auto has_right = [&](MemberId one) {
    const Device* device = ledger.device(one);
    const bool is_banned = device && device->presence == Presence::kKicked &&
                           !proved.contains({EntryKind::kUnban, one});
    return moderates(one, ledger) || (proved.contains({EntryKind::kPromote, one}) && !is_banned);
  };
  for (size_t round = 0; round < missed.size(); ++round) {
    for (const Warrant& order : missed) {
      if (has_right(suite.member_id(order.author))) proved.insert({order.kind, order.target});
    }
  }
  return has_right(member);
}

bool is_unbanned(MemberId member, const Warrant& order, const Ledger& ledger,
                 const PeerConfig& config) {
  const CipherSuite& suite = *config.suite;
  const auto is_same = [&](const Warrant& known) {
    return known.consent.signature == order.consent.signature;
  };
  if (order.kind != EntryKind::kUnban || order.target != member ||
      !moderates(suite.member_id(order.author), ledger) ||
      std::ranges::any_of(ledger.warrants(), is_same))
    return false;
  const std::optional<Change> change = change_by(order, ledger, suite);
  return change && keeper::is_endorsed(suite, record_of(config), *change);
}

bool moderates(MemberId member, const Ledger& ledger) {
  const Device* device = ledger.device(member);
  return ledger.is_owner(member) || (device && device->is_appointed());
}

Bytes keeper_approval_text(const PublicKey& keeper, const PeerConfig& config) {
  return keeper::encode(std::string_view("lanternhall vouch"), config.beacon, keeper);
}

void endorse_order(Entry& order, const PeerConfig& config) {
  const CipherSuite& suite = *config.suite;
  const MemberId target = order.targets.empty() ? kNobody : order.targets[0];
  const std::optional<Change> change = change_by_order(order, target, suite);
  if (!change) return;
  const uint64_t unique = static_cast<uint64_t>(order.author.boot) + order.number;
  const uint64_t nonce =
      order.kind == EntryKind::kPromote ? keeper::promotion_nonce(order.seen, unique) : unique;
  const keeper::Endorsement endorsement =
      keeper::endorse(suite, suite.signing_key(config.identity), record_of(config), *change, nonce);
  order.consent = {nonce, endorsement.signature};
}

}  // namespace lanternhall::control
