#pragma once

#include "core/keeper/server/connections.h"

namespace lanternhall::keeper {

// Whether the visitor is a moderator, by the record's access list or by a receipt for more of the
// log than the record still has.
bool moderates(const Visitor& visitor, const Record* record);

// Decides what access a visitor has to its record, and tells it what it may know. In all of these
// functions, `record` is null if the server has none.
class AccessPolicy {
 public:
  AccessPolicy(ServerContext& context, Connections& connections, const Quotas& quotas)
      : context_(context), connections_(connections), quotas_(quotas) {}

  // If a lone server is shown a receipt for more than its journal holds, it knows that it has lost
  // data.
  void examine_receipt(const Visitor& visitor);
  AccessStatus status_of(Visitor& visitor, const Record* record) const;
  // The visitor is a moderator who knows that whoever reopened the record had been kicked.
  bool may_take_back(const Visitor& visitor, const Record& record) const;

  void answer_read(Visitor& visitor, const Record* record, uint64_t serial, const Read& read);
  void report(Visitor& visitor, const Record* record, uint64_t serial, Report::Answer answer);

 private:
  bool has_receipt_for_kick(const Visitor& visitor, const Record& record) const;
  bool has_true_passes(Visitor& visitor) const;
  AccessStatus status_by_list(Visitor& visitor, const AccessList& access) const;
  Receipt receipt_for(const Visitor& visitor, const Record& record) const;

  ServerContext& context_;
  Connections& connections_;
  const Quotas& quotas_;
};

}  // namespace lanternhall::keeper
