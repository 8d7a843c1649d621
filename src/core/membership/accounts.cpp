// The part of Ledger that judges grants, and ties identities to the owner's accounts.
//
// An account is present on one device at a time. When it joins from another, the last one is
// retired: it hands over the person's mute and role, and keeps its place in the log, so that it can
// come back for all that it has missed. Under earlier rules it was forgotten, unless it had been
// promoted. A ban stands on one device, and bars all the others.

#include <utility>

#include "core/boundary/config.h"
#include "core/membership/grant.h"
#include "core/membership/ledger.h"

namespace lanternhall::control {

namespace {

constexpr size_t kMostDevicesOfAnAccount = 16;
// A run whose grant has expired may come back to its own meeting after a break of up to this long,
// as in a tunnel or while a router restarts.
constexpr Duration kLongestBreak = 10min;

bool was_issued_by(const Grant& grant, uint64_t date_ms) {
  return date_ms != 0 && std::cmp_less_equal(grant.issued / 1ms, date_ms);
}

}  // namespace

Person Ledger::person(std::string_view account) const {
  Person person;
  if (account.empty()) return person;
  for (const auto& [id, each] : devices_) {
    if (each.member.account == account) person.devices.push_back(&each);
  }
  std::ranges::sort(person.devices, {}, &Device::incarnation);
  return person;
}

Person Ledger::person_of(const Device& device) const {
  return device.member.account.empty() ? Person{{&device}} : person(device.member.account);
}

const Device* Ledger::device_of(std::string_view account) const {
  const Person whose = person(account);
  return whose.banned() ? whose.banned() : whose.latest();
}

void Ledger::note_latest_device(const std::string& account) {
  const Device* latest = person(account).latest();
  for (auto& [id, each] : devices_) {
    if (latest && each.member.account == account) each.is_retired = &each != latest;
  }
}

std::optional<Grant> Ledger::grant_in(std::string_view token, const PublicKey& key,
                                      std::string_view name) const {
  Result<Grant> grant = read_grant(token);
  const bool holds = grant && deed_ && call_ && grant->is_for(*call_, key, name) &&
                     verifier_->verify(deed_->owner, grant->signed_part(), grant->signature);
  return holds ? std::optional(std::move(*grant)) : std::nullopt;
}

Verdict Ledger::judge_grant(const Entry& join, Rules rules) const {
  const Device* known = device(join.author.member);
  // A member that once had an account always needs a grant. Otherwise its events would carry that
  // account beside a name of its own choosing, or it could shed the account's ban and ballot.
  const bool has_account = known && !known->member.account.empty();
  if (join.grant.empty()) {
    if (deed_ && join.key == deed_->owner) return Verdict::kAccepted;
    if (known && known->member.appointed() && (!has_account || rules < Rules::kFourth))
      return Verdict::kAccepted;
    const bool has_been_in = known && known->boot == join.author.boot;
    return has_account || (demands_grants_ && !has_been_in) ? Verdict::kNeedsGrant
                                                            : Verdict::kAccepted;
  }
  const std::optional<Grant> grant = grant_in(join.grant, join.key, join.name);
  if (!grant) return Verdict::kBadGrant;
  if (has_account && known->member.account != grant->account) return Verdict::kOtherAccount;
  const Device* other = device_of(grant->account);
  if (!other || other == known) return Verdict::kAccepted;
  if (other->presence == Presence::kKicked) return Verdict::kAccountBanned;
  return other->presence == Presence::kPresent ? Verdict::kAccountPresent : Verdict::kAccepted;
}

// Whether a run that has been in the call may join again on the strength of that.
bool Ledger::may_go_on(const RunId& run, Duration absence) const {
  const Device* known = device(run.member);
  if (!known || known->boot != run.boot || absence > kLongestBreak) return false;
  if (absence == Duration{} || !is_left_over(run)) return true;
  // Its meeting has ended during the break. If it went on without this run first, it is over.
  if (known->presence != Presence::kPresent && known->gone_at <= meeting_ended_) return false;
  // Otherwise it has only timed out, as in an outage. The next one is the same meeting if any of
  // its people have come back, and a later one if only others have come.
  bool have_others_come = false;
  for (const auto& [id, each] : devices_) {
    if (each.incarnation <= meeting_ended_ || each.member.is_service) continue;
    if (each.has_resumed) return true;
    have_others_come = true;
  }
  return !have_others_come;
}

// Whether the ledger would make that device a moderator by a grant from before its account was
// kicked or demoted. It overlooks the kick of a guest. Under the rules of release 0.6.0 it
// overlooks any kick, and the demotion of a retired device.
bool Ledger::is_outdated(const Grant& grant, const Device* known) const {
  if (!grant.moderates || (known && known->member.appointed())) return false;
  const Person whose = person(grant.account);
  // A grant without a date would be refused for ever, which the kick of a guest does not justify.
  if (grant.issued == Duration{} && !whose.has_lost_role()) return false;
  const uint64_t heeded_ms =
      std::max(known ? known->demoted_ms : 0, whose.latest() ? whose.latest()->demoted_ms : 0);
  return was_issued_by(grant, whose.role_ended_ms()) && !was_issued_by(grant, heeded_ms);
}

Verdict Ledger::judge_grant_at_door(const Entry& join, Duration date, Duration absence) const {
  if (present(join.author) && !is_left_over(join.author)) return Verdict::kAccepted;
  const Verdict verdict = judge_grant(join);
  if (verdict != Verdict::kAccepted && verdict != Verdict::kAccountPresent) return verdict;
  const Device* known = device(join.author.member);
  const bool goes_on = may_go_on(join.author, absence);
  if (join.grant.empty()) {
    const bool needs_none =
        (known && known->member.appointed()) || (deed_ && join.key == deed_->owner);
    return !demands_grants_ || needs_none || goes_on ? verdict : Verdict::kNeedsGrant;
  }
  const Grant grant = *read_grant(join.grant);
  // A visitor's time in the lobby does not count against it.
  if (const Visitor* visitor = lobby_.admitted(join.author.member);
      visitor && visitor->run == join.author && visitor->came_ms != 0)
    date = std::min<Duration>(date, std::chrono::milliseconds(visitor->came_ms));
  if (date > grant.expires && !goes_on) return Verdict::kGrantExpired;
  return is_outdated(grant, known) ? Verdict::kGrantOutdated : verdict;
}

Verdict Ledger::judge_other_devices(const Member& author, const Device& target) const {
  const std::vector<const Device*> promoted = person_of(target).promoted_besides(&target);
  if (promoted.empty()) return Verdict::kAccepted;
  if (!author.moderator) return Verdict::kNotModerator;
  if (!author.appointed()) return author.stand_in ? Verdict::kBeyondStandIn : Verdict::kBeyondGrant;
  const auto is_owner = [this](const Device* each) { return each->member.id == owner_; };
  return is_owner(&target) || std::ranges::any_of(promoted, is_owner) ? Verdict::kOwnerStays
                                                                      : Verdict::kAccepted;
}

MemberId Ledger::apply_grant(const Entry& join, Device& joined) {
  Member& member = joined.member;
  const Result<Grant> grant = read_grant(join.grant);
  const Device* last = grant ? device_of(grant->account) : nullptr;
  const MemberId forgotten =
      last && last != &joined ? retire(devices_[last->member.id], joined) : kNobody;
  member.account = grant ? grant->account : "";
  const bool is_given_role =
      grant && grant->moderates && !was_issued_by(*grant, joined.demoted_ms) && !member.appointed();
  if (is_given_role && member.stand_in) end_stand_in();
  if (is_given_role || member.by_grant) member.moderator = member.by_grant = is_given_role;
  return forgotten;
}

// Hands the person over from one device to the next. Returns the device that is forgotten, if any.
MemberId Ledger::retire(Device& last, Device& joined) {
  joined.member.muted |= last.member.muted;
  if (bound_.contains(last.member.id)) bound_.insert(joined.member.id);
  if (outdated_mutes_.contains(last.member.id)) outdated_mutes_.insert(joined.member.id);
  joined.demoted_ms = std::max(joined.demoted_ms, last.demoted_ms);
  joined.kicked_ms = std::max(joined.kicked_ms, last.kicked_ms);
  joined.was_kicked_as_moderator |= last.was_kicked_as_moderator;
  std::vector<const Device*> spare{&last};
  if (rules_ >= Rules::kFourth) {
    last.member.muted = false;
    if (last.member.by_grant) last.member.moderator = last.member.by_grant = false;
    publish(last);
    spare = person_of(last).devices;
    std::erase(spare, &joined);
    if (spare.size() < kMostDevicesOfAnAccount) return kNobody;
  }
  // The keeper never forgets an appointed moderator or the founder.
  const auto oldest = std::ranges::find_if(spare, [this](const Device* each) {
    return !each->member.appointed() && each->member.id != deed_->founder;
  });
  if (oldest == spare.end()) return kNobody;
  const MemberId forgotten = (*oldest)->member.id;
  forget(forgotten);
  return forgotten;
}

void Ledger::demote(Device& subject, const Entry& order) {
  subject.member.moderator = subject.member.by_grant = false;
  subject.demoted_ms = std::max<uint64_t>(order.time_ms, 1);
  if (rules_ < Rules::kFourth) return;
  Device& latest = devices_[person_of(subject).latest()->member.id];
  latest.demoted_ms = std::max(latest.demoted_ms, subject.demoted_ms);
}

void Ledger::ban(Device& subject, const Entry& order) {
  remove(subject, Presence::kKicked);
  if (subject.member.account.empty()) return;
  bar_other_devices(subject);
  subject.kicked_ms = std::max<uint64_t>(order.time_ms, 1);
  if (!subject.member.chairs()) return;
  subject.was_kicked_as_moderator = true;
  if (rules_ >= Rules::kFourth)
    subject.demoted_ms = std::max(subject.demoted_ms, subject.kicked_ms);
}

// The device is then like any guest who has said goodbye.
void Ledger::unban(Device& subject) {
  subject.member.moderator = subject.member.by_grant = false;
  subject.presence = Presence::kLeft;
  subject.gone_at = applied_;
  const Person whose = person_of(subject);
  if (whose.banned()) return;
  for (const Device* each : whose.devices) {
    Device& other = devices_[each->member.id];
    other.was_barred |= std::exchange(other.is_barred, false);
  }
}

void Ledger::bar_other_devices(const Device& banned) {
  for (const Device* other : person_of(banned).devices) {
    if (other->presence == Presence::kLeft || other->presence == Presence::kExpired)
      devices_[other->member.id].is_barred = true;
  }
}

// Only the devices of which there is something to say are listed, each by its place among all.
Bytes Ledger::encode_absences() const {
  Bytes bytes(devices_.size() * sizeof(Device) + lobby_.visitors().size() * sizeof(Visitor));
  Writer out(bytes);
  lobby_.write_arrivals(out);
  uint64_t place = 0;
  for (const auto& [id, each] : devices_) {
    const bool has_gone = rules_ < Rules::kFourth ? each.presence == Presence::kExpired
                                                  : each.presence != Presence::kPresent;
    if (has_gone || each.kicked_ms != 0 || each.is_barred || each.was_barred || each.has_resumed ||
        each.known_rules > rules_) {
      Encoder{out}(place, each.gone_at, is_only_silent(each) ? each.gone_ms : 0, each.kicked_ms,
                   each.was_kicked_as_moderator, each.is_barred, each.was_barred, each.has_resumed,
                   each.said_goodbye, each.known_rules);
    }
    ++place;
  }
  bytes.resize(out.size());
  return bytes;
}

bool Ledger::restore_absences(ByteView bytes) {
  if (bytes.empty()) return true;
  Reader in(bytes);
  lobby_.read_arrivals(in);
  std::vector<Device*> all;
  for (auto& [id, each] : devices_) all.push_back(&each);
  while (in.ok() && in.remaining() > 0) {
    const uint64_t place = in.varint();
    if (place >= all.size()) return false;
    Device& each = *all[place];
    Decoder{in}(each.gone_at, each.gone_ms, each.kicked_ms, each.was_kicked_as_moderator,
                each.is_barred, each.was_barred, each.has_resumed, each.said_goodbye,
                each.known_rules);
  }
  return in.ok();
}

Bytes Ledger::encode_grants() const {
  Bytes bytes(devices_.size() * (kMaxNameBytes + sizeof(Device)));
  Writer out(bytes);
  for (const auto& [id, each] : devices_) {
    if (!each.member.account.empty() || each.demoted_ms != 0 || each.member.is_service)
      Encoder{out}(id, std::string_view(each.member.account), each.member.is_service,
                   each.member.by_grant, each.demoted_ms);
  }
  bytes.resize(out.size());
  return bytes;
}

bool Ledger::restore_grants(ByteView bytes) {
  Reader in(bytes);
  while (in.ok() && in.remaining() > 0) {
    const auto found = devices_.find(in.fixed<MemberId>());
    if (found == devices_.end()) return false;
    Device& each = found->second;
    each.member.account = in.text();
    Decoder{in}(each.member.is_service, each.member.by_grant, each.demoted_ms);
    if (each.member.account.size() > kMaxNameBytes) return false;
    publish(each);
  }
  std::map<std::string_view, Device*> latest;
  for (auto& [id, each] : devices_) {
    if (each.member.account.empty()) continue;
    if (each.presence == Presence::kKicked) bar_other_devices(each);
    const auto [other, is_first] = latest.try_emplace(each.member.account, &each);
    if (is_first) continue;
    const bool is_later = each.incarnation > other->second->incarnation;
    (is_later ? std::exchange(other->second, &each) : &each)->is_retired = true;
  }
  return in.ok();
}

}  // namespace lanternhall::control
