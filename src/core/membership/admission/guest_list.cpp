#include "core/membership/admission/guest_list.h"

#include "core/log/replica/access_list.h"
#include "core/membership/admission/join_policy.h"

namespace lanternhall::control {
namespace {

// Whether a member whose kick this peer has applied may be talked to again. If it has been the host
// since, it may be the only one who has the rest of the log.
bool is_let_back_in(MemberId member, const Ledger& known, const Replica& replica) {
  const Device* device = known.device(member);
  // A snapshot is applied before it is stored.
  const Position applied = std::min(replica.ledger().applied(), replica.store.last());
  return !device || device->presence != Presence::kKicked ||
         (replica.host.id() == member && replica.host.term() > replica.store.term_at(applied));
}

}  // namespace

// A restarted peer applies nothing until there is a host, and the voters may need it as their relay
// to elect one. So it accepts everyone who joined in its stored log.
GuestList::GuestList(Replica& replica) : replica_(replica) {
  for (Position at = replica.store.base() + 1; at <= replica.store.last(); ++at) {
    const Entry entry = replica.store.entry_at(at);
    if (entry.kind == EntryKind::kJoin) joined_in_stored_log_.insert(entry.author.member);
  }
}

void GuestList::on_knock(const Contact& from, const Knock& knock) {
  const PeerConfig& config = replica_.context.config;
  if (!replica_.ledger().is_stranger(from.id)) return;
  const bool needs_code = config.invite_code && !replica_.ledger().device(from.id);
  // This peer's log may end before the voters joined. A knock that names an earlier join can only
  // come from a member.
  if (knock.replaces > 0) {
    if (claim_to_be_members_.size() >= kMaxMembers) claim_to_be_members_.clear();
    knocks_ += claim_to_be_members_.insert(from.id).second;
  }
  if (!knock.shows(pass_for(*config.suite, config.call_secret, from.key)) ||
      (needs_code && knock.pass != pass_for(*config.suite, *config.invite_code, from.key))) {
    return;
  }
  if (const Ledger& ledger = replica_.ledger();
      ledger.demands_grants() && !invites_shown_.contains(from.id)) {
    Entry join{.author = {from.id, from.boot}, .name = knock.name, .key = from.key};
    join.grant = knock.grant;
    if (ledger.judge_grant(join) != Verdict::kAccepted) return;
  }
  if (invites_shown_.size() >= kMaxMembers) invites_shown_.clear();
  const std::pair shown(config.call_secret, config.invite_code);
  knocks_ += std::exchange(invites_shown_[from.id], shown) != shown;
}

bool GuestList::is_unknown(MemberId member) const {
  return is_unknown(member, replica_.transport.has_unlogged_bans());
}

Trust GuestList::trust_in(MemberId member) const {
  return trust_in(member, replica_.transport.has_unlogged_bans());
}

bool GuestList::is_unknown(MemberId member, bool has_bans) const {
  const Ledger& ledger = replica_.ledger();
  return (ledger.invite_code() || ledger.secret() || ledger.demands_grants() || has_bans) &&
         ledger.is_stranger(member) && !ledger.lobby().is_admitted(member);
}

Trust GuestList::trust_in(MemberId member, bool has_bans) const {
  if (!is_unknown(member, has_bans)) return Trust::kFull;
  if (!replica_.caught_up() &&
      (replica_.ledger().device(member) || joined_in_stored_log_.contains(member) ||
       claim_to_be_members_.contains(member))) {
    return Trust::kFull;
  }
  const PeerConfig& config = replica_.context.config;
  const bool lacks_code = !config.invite_code && (replica_.ledger().invite_code() || has_bans);
  const auto shown = invites_shown_.find(member);
  if (!lacks_code && shown != invites_shown_.end() &&
      shown->second == std::pair(config.call_secret, config.invite_code)) {
    return Trust::kFull;
  }
  return replica_.caught_up() ? Trust::kStranger : Trust::kUnsure;
}

Acquaintance GuestList::acquaintance(MemberId member) const {
  const Ledger& ledger = replica_.caught_up() ? replica_.ledger() : replica_.whole_ledger();
  if (ledger.lobby().is_admitted(member) || ledger.is_owner(member)) return Acquaintance::kMember;
  if (!ledger.device(member))
    return replica_.caught_up() ? Acquaintance::kStranger : Acquaintance::kUnknown;
  // A kick that is not yet committed may need its own target's vote, so that target is still
  // treated as a member.
  const bool kicked = replica_.caught_up()
                          ? ledger.device(member)->presence == Presence::kKicked
                          : replica_.has_kicked(member) && !replica_.has_seat(member);
  return kicked ? Acquaintance::kKicked : Acquaintance::kMember;
}

GuestTable::Row GuestList::row_of(MemberId member) const {
  const Ledger& known = replica_.caught_up() ? replica_.ledger() : replica_.whole_ledger();
  GuestTable::Row row{.member = member,
                      .acquaintance = acquaintance(member),
                      .may_be_back = known.is_owed_invite(member),
                      .trust = trust_in(member, false),
                      .trust_after_a_ban = trust_in(member, true)};
  if (const Device* device = replica_.ledger().device(member)) {
    // A peer that relays media must not go by an unban that may never be committed.
    const Ledger& sure = replica_.attendance.is_vouched_for() ? replica_.ledger() : known;
    row.banned = device->presence == Presence::kKicked && member != replica_.id() &&
                 !is_let_back_in(member, sure, replica_) && !is_on_trial(member);
    row.newest_run = device->boot;
    row.last_join = device->incarnation;
    row.is_present = device->presence == Presence::kPresent;
  }
  return row;
}

DoorTable GuestList::door() const {
  const Lobby& lobby = replica_.ledger().lobby();
  DoorTable door{.state = replica_.ledger().door(), .lobby_is_full = lobby.is_full()};
  for (const Visitor& visitor : lobby.visitors()) {
    if (visitor.stage == Visitor::Stage::kWaiting)
      door.waiting.push_back({visitor.run.member, visitor.name});
    if (visitor.stage == Visitor::Stage::kTurnedAway) door.turned_away.push_back(visitor.run);
  }
  return door;
}

void GuestList::on_told_to_wait() {
  reception_ = Reception::kWaiting;
  table_.has_waited = true;
}

void GuestList::on_welcomed() {
  reception_ = Reception::kAdmitted;
  welcomed_at_ = replica_.now();
}

void GuestList::fill_table() {
  std::vector<MemberId> members(claim_to_be_members_.begin(), claim_to_be_members_.end());
  members.insert(members.end(), joined_in_stored_log_.begin(), joined_in_stored_log_.end());
  for (const auto& shown : invites_shown_) members.push_back(shown.first);
  for (const RunId& run : table_inputs_.held_joins) members.push_back(run.member);
  for (const auto& each :
       (replica_.caught_up() ? replica_.ledger() : replica_.whole_ledger()).devices())
    members.push_back(each.first);
  for (const Visitor& visitor : replica_.ledger().lobby().visitors()) {
    if (visitor.stage == Visitor::Stage::kAdmitted) members.push_back(visitor.run.member);
  }
  if (const std::optional<Deed>& deed = replica_.ledger().deed())
    members.push_back(replica_.transport.id_of(deed->owner));
  std::ranges::sort(members);
  members.erase(std::unique(members.begin(), members.end()), members.end());

  table_.rows.clear();
  for (const MemberId member : members) {
    GuestTable::Row& row = table_.rows.emplace_back(row_of(member));
    // A join that is in the log but not yet applied counts as the newest, since a restarted peer
    // has applied none. But a ban stays with the run that was kicked, since a later run must have
    // been unbanned.
    for (const RunId& run : table_inputs_.held_joins) {
      if (run.member == member && !row.banned) row.newest_run = run.boot;
    }
  }
  table_.anyone_else = row_of(kNobody);
  table_.replaced_runs.clear();
  for (const ReplacedRun& each : replica_.ledger().replaced_runs())
    table_.replaced_runs.push_back(each.run);
  table_.secrets = other_secrets(replica_.caught_up());
  table_.door = replica_.caught_up() ? door() : DoorTable{};
  table_.reception = table_inputs_.reception;
}

bool GuestList::on_unban(MemberId member, Reader& proof) {
  const Position applied = proof.varint();
  const auto unban = read_as<Warrant>(proof);
  if (!proof.ok() || applied <= replica_.commit() || replica_.host.age() < kHostIsGoneAfter ||
      !is_unbanned(member, unban, replica_.ledger(), replica_.context.config))
    return false;
  knocks_ += trials_.emplace(member, replica_.now() + kIdlePatience).second;
  return true;
}

void GuestList::review_unbans() {
  const Ledger& ledger = replica_.ledger();
  knocks_ += std::erase_if(trials_, [&](const auto& trial) {
    const Device* device = ledger.device(trial.first);
    return replica_.now() >= trial.second || !device || device->presence != Presence::kKicked;
  });
  table_.own_unban.clear();
  if (replica_.host.age() < kHostIsGoneAfter) return;
  for (const Warrant& order : ledger.warrants()) {
    if (order.kind == EntryKind::kUnban && order.target == replica_.id() &&
        ledger.may_read(order.target))
      table_.own_unban = keeper::encode(ledger.applied(), order);
  }
}

void GuestList::publish() {
  review_unbans();
  table_.kicks_known_at = replica_.freshness.complete_at();
  table_.door_known_at = replica_.freshness.door_known_at();
  table_.is_uninformed = replica_.freshness.is_uninformed();
  table_.is_behind = replica_.freshness.is_behind_keeper();
  const PeerConfig& config = replica_.context.config;
  const std::pair span(replica_.ledger().applied(), replica_.store.end());
  Inputs inputs{replica_.revision.number(), knocks_,
                replica_.caught_up(),       replica_.caught_up() ? LogEnd{} : span.second,
                table_inputs_.held_joins,   config.call_secret,
                config.invite_code,         replica_.caught_up() ? Reception::kInside : reception_};
  if (std::exchange(held_in_, span) != span) {
    inputs.held_joins.clear();
    bool follows_door = std::exchange(table_.coming_code, {}).has_value();
    replica_.any_uncommitted([&](const Entry& entry) {
      if (entry.kind == EntryKind::kJoin) inputs.held_joins.push_back(entry.author);
      if (entry.kind == EntryKind::kInviteCode && follows_door && replica_.caught_up())
        table_.coming_code = entry.secret;
      follows_door = entry.kind == EntryKind::kDoor;
      return false;
    });
    if (table_.coming_code) replica_.transport.admit(table_);
  }
  if (inputs == table_inputs_) return;
  table_inputs_ = std::move(inputs);
  fill_table();
  replica_.transport.admit(table_);
}

std::vector<Secret> GuestList::retired_in(const Ledger& ledger) const {
  const PeerConfig& config = replica_.context.config;
  std::vector<Secret> retired = ledger.retired_secrets();
  // The folder's secrets come newest first. Each one that the log lacks is inserted before its
  // successor.
  auto successor = retired.end();
  for (const Secret& secret : config.other_secrets) {
    const auto logged = std::ranges::find(retired, secret);
    successor = logged != retired.end() ? logged : retired.insert(successor, secret);
  }
  std::erase(retired, config.call_secret);
  if (retired.size() > kMostRetiredSecrets)
    retired.erase(retired.begin(), retired.end() - kMostRetiredSecrets);
  return retired;
}

OtherSecrets GuestList::other_secrets(bool has_joined) {
  const PeerConfig& config = replica_.context.config;
  if (has_joined) return {.retired = retired_in(replica_.ledger())};
  if (stored_secrets_) return *stored_secrets_;
  const bool replaced_lately = replica_.any_uncommitted(
      [](const Entry& entry) { return entry.kind == EntryKind::kReplaceInvite; });
  const Ledger& ledger = replaced_lately ? replica_.whole_ledger() : replica_.ledger();
  OtherSecrets stored{.retired = retired_in(ledger)};
  // The invite that was given may be older than the folder's.
  const Secret newest = ledger.secret().value_or(
      config.other_secrets.empty() ? config.call_secret : config.other_secrets.front());
  if (newest != config.call_secret) stored.likely = newest;
  stored.own_is_retired = std::ranges::count(ledger.retired_secrets(), config.call_secret) > 0;
  std::erase(stored.retired, newest);
  return stored_secrets_.emplace(stored);
}

}  // namespace lanternhall::control
