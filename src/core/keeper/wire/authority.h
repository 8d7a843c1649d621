#pragma once

#include "core/base/deed.h"
#include "core/keeper/wire/change.h"

// How a moderator proves its right to a server that knows nothing of the call. The record's id is a
// hash of the call's deed, and each promotion is signed by a moderator. So the deed and a chain of
// promotions can be checked against the id alone. The chain also shows who was appointed earlier.
namespace lanternhall::keeper {

DeedId id_of(const CipherSuite& suite, const Deed& deed);
// `salt` tells one owner's calls apart. With no deed, the id is the salt itself.
RecordId owned_record(const CipherSuite& suite, DeedId deed, const RecordId& salt);
// The id itself shows whether the call has an owner. Otherwise a guest could pass the call off as
// one of an earlier release.
bool has_owner(const RecordId& record);

// A promotion's nonce begins with how much of the log its author had applied.
inline uint64_t promotion_nonce(Position applied, uint64_t unique) {
  constexpr int kUniqueBits = 24;
  return applied << kUniqueBits | (unique & ((1U << kUniqueBits) - 1));
}

struct Authority {
  RecordId salt{};
  Deed deed;
  // The holder's own promotion, then that of whoever signed it, and so on to the owner or the
  // founder.
  ShortList<Endorsement, 8> promotions;
  // Former moderators whom the holder's log has kicked. It needs no proof, since the holder could
  // sign such a kick at any time.
  ShortList<MemberId, 8> kicked;

  static void fields(auto& self, auto& codec) {
    codec(self.salt, self.deed, self.promotions, self.kicked);
  }
};

// What an Authority has proved.
struct Title {
  static constexpr uint64_t kUnproven = UINT64_MAX;

  MemberId owner = kNobody;
  // A lower number means an earlier appointment. The owner has 0, and a founder who is not the
  // owner has 1.
  uint64_t seniority = kUnproven;

  bool is_moderator() const { return seniority != kUnproven; }
  friend auto operator<=>(const Title&, const Title&) = default;
  static void fields(auto& self, auto& codec) { codec.fixed(self.owner, self.seniority); }
};

// Returns nothing unless the deed belongs to that record.
std::optional<Title> title_of(const CipherSuite& suite, const RecordId& record, MemberId holder,
                              const Authority& authority);

}  // namespace lanternhall::keeper
