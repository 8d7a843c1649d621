#pragma once

#include <deque>

#include "core/keeper/server/unheard_hosts.h"

namespace lanternhall::keeper {

// Finds in the journal who has come and gone, for the operator's webhook.
//
// The journal is the queue: Meta::reported names the last row that the receiver has had, so neither
// a restart nor a receiver that is down loses anything. Each of three servers reports by itself.
// A row is read only some time after it was synced, while a partner is heard. By then the partners
// have said whether they hear the host, and usually that they hold the entry too.
//
// Until a quorum is known to hold an entry, a new host may drop it, so reading waits at its row.
// That holds up other calls' events, so it waits only for a while. An election may be left with no
// winner who writes, and the servers then copy the entry from each other, for the next host.
class ActivityReader {
 public:
  ActivityReader(ServerContext& context, std::deque<Partner>& partners);

  void poll();
  // Returns the activity in the next stretch of rows. It returns the same until that is
  // acknowledged.
  ActivityBatch read();
  void acknowledge(RowId through);

 private:
  // The last row that has been synced for a certain time, or for up to twice as long.
  struct Ripening {
    RowId ripe = 0;
    RowId next = 0;  // was synced at `since`
    Time since;

    void advance(Time now, Duration length, RowId synced);
  };

  bool has_fallen_silent(const Record& record) const;
  void add_hosting(const Row& row, std::vector<Activity>& found);
  // False if the row must wait.
  bool add_presence(const Row& row, std::vector<Activity>& found);

  ServerContext& context_;
  const std::deque<Partner>& partners_;
  std::array<Run, kMaxServers> partners_runs_{};
  UnheardHosts unheard_hosts_;
  bool is_refilling_ = false;
  Ripening settled_{.since = context_.now};
  Ripening overdue_{.since = context_.now};
};

}  // namespace lanternhall::keeper
