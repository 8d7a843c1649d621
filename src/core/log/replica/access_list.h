#pragma once

#include <vector>

#include "core/boundary/config.h"
#include "core/keeper/client/client.h"
#include "core/keeper/wire/change.h"
#include "core/log/replica/delivery_messages.h"
#include "core/log/store/log_store.h"
#include "core/membership/ledger.h"

// The keeper cannot read a call's entries. These functions work out what each entry changes about
// who may read the log and who may host, so that the host can tell the keeper.
namespace lanternhall::control {

// How the keeper's list must treat an identity. Every change to that list is derived from this.
enum class Listing : uint8_t {
  kNone,
  kLapsed,  // it needs the present invite, and may then read what it has missed
  kFormerGuest,
  kGuest,
  kModerator,
  kBanned,
};
Listing listing_of(MemberId member, const Ledger& ledger);

// Applies the entry to the ledger, and returns the resulting changes to the access list.
std::vector<keeper::Change> apply_for_keeper(const Entry& entry, Ledger& ledger,
                                             const CipherSuite& suite);

// Prepares an entry for the keeper. If it is chat, its text is marked so that it can be erased.
keeper::Entry entry_for_keeper(Term term, ByteView body);

// The whole list, for a keeper that has none.
std::vector<keeper::Change> access_list(const Ledger& ledger, const PeerConfig& config);

// This member's signed statements of where each lapsed guest's first meeting began. Release 0.5.0
// left those guests out of a reopened call's access list, so the keeper would withhold their chat.
std::vector<keeper::Change> recalls(const Ledger& ledger, const LogStore& store,
                                    const PeerConfig& config);

// The same statements for those whom the keeper has forgotten, but must take for lapsed after an
// entry's changes. The ledger must just have applied that entry.
std::vector<keeper::Change> recalls_after(std::span<const keeper::Change> changes,
                                          const Ledger& ledger, const PeerConfig& config);

// The signed orders on which the access list rests.
std::vector<keeper::Change> warrants_of(const Ledger& ledger, const CipherSuite& suite);

// What proves to an empty server that this member moderates. Nothing if the call has no owner.
std::optional<keeper::Authority> authority_of(MemberId member, const Ledger& ledger,
                                              const PeerConfig& config);

// Whether the member is the owner or an appointed moderator, and not just a stand-in.
bool moderates(MemberId member, const Ledger& ledger);
// A guest stands in once the moderators have been missed for longer than a page takes to reload.
inline constexpr Duration kStandInAfter = 10s;
Promotions promotions_of(MemberId member, const Ledger& ledger, const CipherSuite& suite);
// Whether the member is a moderator by the ledger, or would be if the ledger had those promotions.
bool is_promoted(MemberId member, const Promotions& promotions, const Ledger& ledger,
                 const PeerConfig& config);
// Whether that order is a moderator's signed unban of the member, which the ledger lacks.
bool is_unbanned(MemberId member, const Warrant& order, const Ledger& ledger,
                 const PeerConfig& config);

// The bytes that a moderator signs to approve a keeper's key. Members who knew the call at another
// keeper accept the new one because of that signature.
Bytes keeper_approval_text(const PublicKey& keeper, const PeerConfig& config);

// Adds the author's signature for the keeper, if the order makes a change that the keeper would not
// accept from a host alone.
void endorse_order(Entry& order, const PeerConfig& config);

}  // namespace lanternhall::control
