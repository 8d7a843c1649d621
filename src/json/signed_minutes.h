#pragma once

#include "core/boundary/storage.h"
#include "core/crypto/cipher_suite.h"
#include "json/json_events.h"
#include "json/minutes_request.h"
#include "session/stored_profile.h"

// A meeting's events as JSON lines, with a moderator's signature as the last. Anyone can check the
// file and recount its votes, with no invite and no server.
namespace lanternhall {

// The `applied`, `forgotten` and `chat_deleted` lines of a stored log, which must have all its
// records. Events after the index `known_through` are "unconfirmed" unless the log says that they
// were stored.
std::vector<Json> logged_lines(const StoredState& stored, MemberId member,
                               uint64_t known_through = 0);
bool is_deletion(const Json& line);

// Oldest first. Empty only if the storage has yet to reach what was shown.
Result<std::vector<SignedMinutes>> sign_minutes(const StoredState& stored,
                                                const StoredProfile& profile,
                                                const Secret& identity, WhichMeetings which,
                                                uint64_t known_through = 0);

// Whose signature it is, and what shows that they moderate: a grant, or a keeper::Authority.
struct Signer {
  std::string call;
  std::string name;
  std::string grant;
  Bytes authority;
};
std::string signed_lines(std::span<const Json> lines, const SigningKey& key, const Signer& signer);

struct RecountedVote {
  struct Ballot {
    std::string name;
    std::string account;
    std::string choice;
  };
  VoteState result;  // is_open if the minutes do not have its closing
  std::vector<Ballot> ballots;
  // Its fingerprint covers its electorate. Otherwise that number is only the signer's word.
  bool is_electorate_checked = false;
};

struct VerifiedMinutes {
  std::string call;
  std::string signer;
  std::string signers_account;
  uint64_t events = 0;
  uint64_t forgotten = 0;      // events that the signer says it did not have, such as deleted chat
  uint64_t partial_votes = 0;  // that were opened before these minutes begin
  std::vector<RecountedVote> votes;
};

inline constexpr size_t kMaxMinutesBytes = 256 << 20;

Result<VerifiedMinutes> verify_minutes(std::string_view file);

}  // namespace lanternhall
