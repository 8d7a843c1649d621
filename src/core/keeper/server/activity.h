#pragma once

#include <deque>

#include "core/keeper/server/partner.h"

namespace lanternhall::keeper {

// Finds in the journal who has come and gone, for the operator's webhook.
//
// The journal is the queue: Meta::reported names the last row that the receiver has had, so neither
// a restart nor a receiver that is down loses anything. Each of three servers reports by itself.
// A row is read only some time after it was synced, while a partner is heard. By then an entry that
// a new host has dropped is off the log, and the partners have said whether they hear the host.
class ActivityReader {
 public:
  ActivityReader(ServerContext& context, const std::deque<Partner>& partners);

  void poll();
  // The next stretch of rows, however often it is asked, until that is acknowledged.
  ActivityBatch read();
  void acknowledge(RowId through);

 private:
  bool has_fallen_silent(const Record& record) const;
  void add(const Row& row, std::vector<Activity>& found);

  ServerContext& context_;
  const std::deque<Partner>& partners_;
  bool is_refilling_ = false;
  RowId settled_ = 0;
  RowId settling_ = 0;  // since `settling_since_`
  Time settling_since_ = context_.now;
};

}  // namespace lanternhall::keeper
