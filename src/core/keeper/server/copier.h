#pragma once

#include <map>

#include "core/keeper/server/partner_link.h"

namespace lanternhall::keeper {

// Fetches the logs that this server lacks from one partner, and answers that partner's fetches.
class Copier {
 public:
  Copier(ServerContext& context, PartnerLink& link) : context_(context), link_(link) {}

  // If `owed_after` is given, the cursor in the partner's journal must not pass that row until the
  // log has been copied.
  void want(const RecordId& record, const Tip& target, std::optional<RowId> owed_after);
  std::optional<RowId> first_owed() const;
  bool is_busy() const;
  bool is_copying(const RecordId& record) const { return jobs_.contains(record); }
  void clear() { jobs_.clear(); }

  void on(const Fetch& fetch, bool is_relayed);
  void on(const Fetched& fetched);
  void on(const Unfetched& unfetched);
  void poll(Alarm& alarm);

 private:
  struct Job {
    Tip target;
    std::optional<RowId> owed_after;
    Link after;         // where to fetch from; a guess until a page has followed it
    uint64_t step = 1;  // how far back the next guess goes
    std::shared_ptr<Record::Draft> draft;
    Time due = kLongAgo;
  };

  void aim(Job& job, Record& record, const Tip& target);

  ServerContext& context_;
  PartnerLink& link_;
  std::map<RecordId, Job> jobs_;
};

}  // namespace lanternhall::keeper
