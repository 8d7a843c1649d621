#pragma once

#include "core/log/replica/replica.h"
#include "core/membership/names.h"

namespace lanternhall::control {

// Proves that the holder of `key` knows that part of the invite. The proof is useless to anyone
// else.
Secret pass_for(const CipherSuite& suite, const Secret& secret_or_code, const PublicKey& key);

// The entry that would admit that run.
Entry join_for(const Ledger& ledger, const Contact& from, const Knock& knock);
// The join's grant names that device's account.
bool is_same_account(const Device& device, const Entry& join);

// Decides who may enter the call. A host asks it about every knock, and a candidate asks it about
// itself, so that a run which would be refused never becomes the host.
//
// It adds what no stored verdict may depend on to the ledger's own judgement: the invite, the date,
// and which names look alike. It goes by the latest rules whatever the call's are, so a call that
// has yet to be raised is protected too.
class Doorkeeper {
 public:
  explicit Doorkeeper(const Replica& replica) : replica_(replica) {}

  Verdict judge(const Ledger& ledger, const Entry& join, const Knock& knock) const;
  // Judges only the invite and the grant, and so gives the same verdict whoever is in the meeting.
  Verdict judge_right(const Ledger& ledger, const Entry& join, const Knock& knock) const;
  Verdict judge_name(const Ledger& ledger, const Entry& join) const;
  // Another identity on the roster that has the join's name or account, if there is one.
  const Member* rival_of(const Ledger& ledger, const Entry& join) const;
  bool holds_name(const Ledger& ledger, const Device& device) const;

 private:
  bool shows_secret(const Ledger& ledger, const Entry& join, const Knock& knock) const;
  Verdict judge_door(const Ledger& ledger, const Entry& join, const Knock& knock) const;

  const Replica& replica_;
  Likenesses look_alike_;
};

}  // namespace lanternhall::control
