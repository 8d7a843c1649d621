// The part of Ledger that judges grants, and ties identities to the owner's accounts.
//
// An account has one identity at a time. When it joins from a new device, the last one is
// forgotten, so a kick of the present identity leaves the account no other with which to read the
// log.

#include <utility>

#include "core/boundary/config.h"
#include "core/membership/grant.h"
#include "core/membership/ledger.h"

namespace lanternhall::control {

const Device* Ledger::device_of(std::string_view account) const {
  const Device* last = nullptr;
  for (const auto& [id, each] : devices_) {
    if (account.empty() || each.member.account != account) continue;
    if (each.presence == Presence::kKicked) return &each;
    if (!last || each.incarnation > last->incarnation) last = &each;
  }
  return last;
}

std::optional<Grant> Ledger::grant_in(std::string_view token, const PublicKey& key,
                                      std::string_view name) const {
  Result<Grant> grant = read_grant(token);
  const bool holds = grant && deed_ && call_ && grant->is_for(*call_, key, name) &&
                     verifier_->verify(deed_->owner, grant->signed_part(), grant->signature);
  return holds ? std::optional(std::move(*grant)) : std::nullopt;
}

Verdict Ledger::judge_grant(const Entry& join, Duration date) const {
  const Device* known = device(join.author.member);
  const bool has_been_in = known && known->boot == join.author.boot;
  if (join.grant.empty()) {
    if ((known && known->member.appointed()) || (deed_ && join.key == deed_->owner))
      return Verdict::kAccepted;
    // A member that once had an account always needs a grant. Otherwise its events would carry that
    // account beside a name of its own choosing.
    const bool had_one = known && !known->member.account.empty();
    return had_one || (demands_grants_ && !has_been_in) ? Verdict::kNeedsGrant : Verdict::kAccepted;
  }
  const std::optional<Grant> grant = grant_in(join.grant, join.key, join.name);
  if (!grant) return Verdict::kBadGrant;
  if (!has_been_in && date > grant->expires) return Verdict::kGrantExpired;
  if (known && !known->member.account.empty() && known->member.account != grant->account)
    return Verdict::kOtherAccount;
  const Device* other = device_of(grant->account);
  if (!other || other == known) return Verdict::kAccepted;
  if (other->presence == Presence::kKicked) return Verdict::kAccountBanned;
  return other->presence == Presence::kPresent ? Verdict::kAccountPresent : Verdict::kAccepted;
}

MemberId Ledger::apply_grant(const Entry& join, Device& joined) {
  Member& member = joined.member;
  const Result<Grant> grant = read_grant(join.grant);
  const Device* last = grant ? device_of(grant->account) : nullptr;
  MemberId forgotten = kNobody;
  if (last && last != &joined) {
    member.muted |= last->member.muted;
    if (bound_.contains(last->member.id)) bound_.insert(member.id);
    if (outdated_mutes_.contains(last->member.id)) outdated_mutes_.insert(member.id);
    joined.demoted_ms = std::max(joined.demoted_ms, last->demoted_ms);
    // An appointed moderator's or the founder's old device is kept, since the keeper never forgets
    // those.
    if (!last->member.appointed() && last->member.id != deed_->founder)
      forget(forgotten = last->member.id);
  }
  member.account = grant ? grant->account : "";
  const bool is_outdated = grant && joined.demoted_ms != 0 &&
                           std::cmp_less_equal(grant->issued / 1ms, joined.demoted_ms);
  const bool is_given_role = grant && grant->moderates && !is_outdated && !member.appointed();
  if (is_given_role && member.stand_in) end_stand_in();
  if (is_given_role || member.by_grant) member.moderator = member.by_grant = is_given_role;
  return forgotten;
}

void Ledger::demote(Device& subject, const Entry& order) {
  subject.member.moderator = subject.member.by_grant = false;
  subject.demoted_ms = std::max<uint64_t>(order.time_ms, 1);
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
  return in.ok();
}

}  // namespace lanternhall::control
