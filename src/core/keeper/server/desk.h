#pragma once

#include "core/keeper/server/connections.h"

namespace lanternhall::keeper {

// By the record's list, or by a receipt for more than the record has left.
bool moderates(const Visitor& visitor, const Record* record);

// Judges what a visitor is to its record, and tells it what it may know. `record` is null if the
// server has none.
class Desk {
 public:
  Desk(ServerContext& context, Connections& connections, const Quotas& quotas)
      : context_(context), connections_(connections), quotas_(quotas) {}

  // A lone server that is shown more than its journal holds knows that it has forgotten.
  void examine_receipt(const Visitor& visitor);
  Standing standing_of(Visitor& visitor, const Record* record) const;
  // A moderator knows that whoever has begun the record again had been kicked.
  bool may_take_back(const Visitor& visitor, const Record& record) const;

  void answer_read(Visitor& visitor, const Record* record, uint64_t serial, const Read& read);
  void report(Visitor& visitor, const Record* record, uint64_t serial, Report::Answer answer);

 private:
  bool has_receipt_for_kick(const Visitor& visitor, const Record& record) const;
  bool has_true_passes(Visitor& visitor) const;
  Standing standing_by_list(Visitor& visitor, const AccessList& access) const;
  Receipt receipt_for(const Visitor& visitor, const Record& record) const;

  ServerContext& context_;
  Connections& connections_;
  const Quotas& quotas_;
};

}  // namespace lanternhall::keeper
