#include "session/membership.h"

#include <fmt/format.h>

#include <utility>

#include "core/crypto/cipher_suite.h"
#include "core/crypto/spelling.h"
#include "core/keeper/wire/authority.h"
#include "core/membership/grant.h"
#include "session/text.h"

namespace lanternhall {
namespace {

// Newest first, and the stored one too, since the given one may be outdated. The log may lack any
// of them: releases up to 0.3 logged no first secret, and kept no replaced one in a snapshot.
std::vector<Secret> known_secrets(const StoredProfile& profile) {
  std::vector<Secret> secrets{profile.invite.secret};
  secrets.insert(secrets.end(), profile.retired.rbegin(), profile.retired.rend());
  return secrets;
}

// Only the call knows its owner's key, and so whether the signature is good.
std::string fault_in_grant(const Applicant& applicant, std::string_view name) {
  if (applicant.grant.empty()) return {};
  const Result<Grant> grant = read_grant(applicant.grant);
  if (!grant) return grant.why();
  if (to_hex(grant->call) != call_id_of(applicant.invite)) return "the grant is for another call";
  if (to_base64url(grant->device) != device_of(applicant.identity))
    return "the grant is for another device's key";
  return trimmed(grant->name) == trimmed(name)
             ? ""
             : "the grant is for the name " + printable(grant->name);
}

}  // namespace

std::string device_of(const Secret& identity) {
  return to_base64url(real_suite().signing_key(identity).key);
}

Result<std::string> checked_label(std::string_view what, std::string_view given) {
  const std::string_view label = trimmed(given);
  const auto failure = [what](std::string_view cause) {
    return Failure{fmt::format("the {} {}", what, cause)};
  };
  if (label.empty() && !given.empty()) return failure("is blank");
  if (label.size() > kMaxNameBytes)
    return failure(fmt::format("is longer than {} bytes", kMaxNameBytes));
  if (!is_utf8(label)) return failure("is not valid UTF-8");
  if (printable(label) != label) return failure("holds a control character");
  return std::string(label);
}

Result<Membership> membership_of(Applicant applicant) {
  const bool was_let_in = applicant.was_let_in;
  StoredProfile& profile = applicant.profile;
  Result<std::string> name = checked_label("name", applicant.name);
  if (!name) return Failure{name.why()};
  if (name->empty() && was_let_in) *name = profile.name;
  if (name->empty()) return Failure{"a name is needed"};
  const Result<std::string> region = checked_label("region", applicant.region);
  if (!region) return Failure{region.why()};
  applicant.grant = std::string(trimmed(applicant.grant));
  if (std::string fault = fault_in_grant(applicant, *name); !fault.empty()) return Failure{fault};
  // Every member compares the two names exactly, and a backend may have signed a space at the end.
  if (!applicant.grant.empty()) *name = read_grant(applicant.grant)->name;

  const MemberId member = real_suite().member_id_of_identity(applicant.identity);
  if (applicant.creates_call) {
    const PublicKey own = real_suite().signing_key(applicant.identity).key;
    applicant.invite.deed = keeper::id_of(real_suite(), {applicant.owner.value_or(own), member});
  }
  // Even with no log, the header may hold a vote.
  const bool returning = applicant.invite.call == profile.invite.call &&
                         applicant.invite.deed == profile.invite.deed && member == profile.member;
  // Only a run that was let in gets a log. Any other binds what is stored to nothing.
  if (!returning && was_let_in) return Failure{"what is stored belongs to another call or person"};
  if (!returning) {
    profile = {.member = member, .switches = profile.switches};
    applicant.stored = {};
  }
  const bool has_forked = std::exchange(profile.forked, false);
  if (has_forked) {
    applicant.stored = {};
    profile.switched_on_after = profile.microphone_muted_at = 0;  // as indexes are used again
    if (profile.requests) profile.requests->applied.clear();
  }
  const bool may_retry = profile.requests.has_value();
  const Secret drawn = real_suite().derive(applicant.entropy, "series");
  const auto series = Reader(drawn).fixed<uint64_t>();
  if (!may_retry) profile.requests = {real_suite().derive(applicant.entropy, "requests"), series};
  if (profile.requests) profile.requests->own_series = series;
  const Invite invite = profile.brought_up_to_date(applicant.invite);
  if (!was_let_in) {
    profile.name = *name;
    profile.invite = invite;
  }
  PeerConfig config{.suite = &real_suite(),
                    .call_secret = invite.secret,
                    .other_secrets = known_secrets(profile),
                    .invite_code = invite.code,
                    .beacon = beacon_of(invite),
                    .deed = invite.deed,
                    .identity = applicant.identity,
                    .entropy = applicant.entropy,
                    .creates_call = applicant.creates_call,
                    .is_linked_device = applicant.is_linked_device && !was_let_in,
                    .owner = applicant.owner,
                    .name = *name,
                    .grant = applicant.grant,
                    .region = *region,
                    .wall_clock = applicant.wall_clock,
                    .applied_requests = profile.requests->applied,
                    .may_retry = may_retry,
                    .folders_code = profile.invite.code};
  return Membership{!returning || has_forked,
                    std::move(profile),
                    std::move(applicant.stored),
                    invite,
                    std::move(config),
                    invite.rendezvous,
                    {},
                    has_forked};
}

}  // namespace lanternhall
