#pragma once

#include "core/keeper/wire/item.h"

// The encryption that keeps a call's entries from the servers. One key seals all of a record's log.
// The record holds that key wrapped under each secret that the call has had, so any member can
// unwrap it.
namespace lanternhall::keeper {

inline constexpr size_t kSealBytes = sizeof(uint64_t) + kTagBytes;

uint64_t tag_of_secret(const CipherSuite& suite, const Secret& secret);
// Wraps a key, or unwraps one.
Secret masked(const CipherSuite& suite, const Secret& secret, const Secret& key);

// Sets `item.sealed`, bound to the item's other fields. No salt may be used twice.
void seal(const CipherSuite& suite, const Secret& key, uint64_t salt, ByteView text, Item& item);
std::optional<Bytes> unseal(const CipherSuite& suite, const Secret& key, const Item& item);
// The same for the text that goes with a sealed item.
Bytes seal_text(const CipherSuite& suite, const Secret& key, ByteView text, const Item& item);
// Returns nothing if the text was withheld, or does not belong to that item.
Bytes unseal_text(const CipherSuite& suite, const Secret& key, Bytes text, const Item& item);

}  // namespace lanternhall::keeper
