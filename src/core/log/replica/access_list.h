#pragma once

#include <vector>

#include "core/boundary/config.h"
#include "core/keeper/client/client.h"
#include "core/keeper/wire/change.h"
#include "core/log/replica/delivery_messages.h"
#include "core/log/store/log_store.h"
#include "core/membership/ledger.h"

// The keeper cannot read a call's entries. These tell it what they mean for who may read and host.
namespace lanternhall::control {

// Applies the entry to the ledger, and gives what that changes.
std::vector<keeper::Change> apply_for_keeper(const Entry& entry, Ledger& ledger,
                                             const CipherSuite& suite);

// With its text marked, if it is chat.
keeper::Entry entry_for_keeper(Term term, ByteView body);

// The whole list, for a keeper that has none.
std::vector<keeper::Change> access_list(const Ledger& ledger, const PeerConfig& config);

// This member's word for where each lapsed guest's first meeting began. Release 0.5.0 left them out
// of an opening's list, and the keeper would withhold their chat.
std::vector<keeper::Change> recalls(const Ledger& ledger, const LogStore& store,
                                    const PeerConfig& config);

// The signed orders behind the list.
std::vector<keeper::Change> warrants_of(const Ledger& ledger, const CipherSuite& suite);

// What proves to an empty server that this member moderates. Nothing if the call has no owner.
std::optional<keeper::Authority> authority_of(MemberId member, const Ledger& ledger,
                                              const PeerConfig& config);

// By right, and not as a stand-in.
bool moderates(MemberId member, const Ledger& ledger);
// A guest stands in once the moderators have been missed for longer than a page takes to reload.
inline constexpr Duration kStandInAfter = 10s;
Promotions promotions_of(MemberId member, const Ledger& ledger, const CipherSuite& suite);
// Whether that member moderates by the ledger, or would if it had not missed those orders.
bool is_promoted(MemberId member, const Promotions& promotions, const Ledger& ledger,
                 const PeerConfig& config);
// Whether a moderator has signed that order to unban the member, and the ledger lacks it.
bool is_unbanned(MemberId member, const Warrant& order, const Ledger& ledger,
                 const PeerConfig& config);

// What a kVouch signs. Members who knew the call at another keeper follow it on that word.
Bytes vouched_part(const PublicKey& keeper, const PeerConfig& config);

// Adds its author's consent to an order whose change the keeper would not take on a host's word.
void endorse_order(Entry& order, const PeerConfig& config);

}  // namespace lanternhall::control
