#pragma once

#include <deque>

#include "core/keeper/server/partner.h"

namespace lanternhall::keeper {

// Finds the calls whose host was being heard when an earlier run of this server ended, and has not
// come back, and notes that it has fallen silent. Nothing else would ever load those records, so
// the webhook would take their meetings for live.
//
// A host may be connected to the other two servers alone, so the partners are asked first.
class UnheardHosts {
 public:
  UnheardHosts(ServerContext& context, std::deque<Partner>& partners)
      : context_(context), partners_(partners) {}

  // Does a little of the work. Call it only while the server serves.
  void advance();

 private:
  bool is_unheard(const RecordId& id);
  void search();
  void ask();

  ServerContext& context_;
  std::deque<Partner>& partners_;
  std::optional<Time> hosts_back_by_;
  std::optional<RecordId> searched_ = RecordId{};  // empty once it has seen every head
  std::deque<RecordId> unheard_;
  std::shared_ptr<Inquiry> inquiry_;
  std::bitset<kMaxServers> asked_;
};

}  // namespace lanternhall::keeper
