#pragma once

#include <deque>
#include <map>

#include "core/keeper/server/fetch_window.h"
#include "core/keeper/server/partner_link.h"

namespace lanternhall::keeper {

// Fetches the logs that this server lacks from one partner, and answers that partner's fetches.
// Both sides put live calls first: the asker keeps to a FetchWindow, and a partner that is behind
// on its input answers only a small share.
class Copier {
 public:
  Copier(ServerContext& context, PartnerLink& link) : context_(context), link_(link) {}

  // The cursor in the partner's journal must not pass `owed_after` until the log has been copied.
  void want(const RecordId& record, const Tip& target, RowId owed_after);
  // For a log that a host is waiting for.
  void want_now(const RecordId& record, const Tip& target);
  // If that log is being copied, it no longer waits for its turn.
  void hurry(const RecordId& record);
  std::optional<RowId> first_owed() const;
  // While it is busy, the partner is not asked for more notices. Those that are already on their
  // way are taken until it is full.
  bool is_busy() const;
  bool is_full() const;
  bool is_copying(const RecordId& record) const { return jobs_.contains(record); }
  void clear();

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
    bool is_awaited = false;  // by a host
    bool was_lost = false;    // its last fetch
  };
  struct Asked {
    Time at;
    Time until;
  };

  Job* add(const RecordId& id, const Tip& target);
  void aim(Job& job, Record& record, const Tip& target);
  void on_answer(const RecordId& id, Job& job);
  void ask(const RecordId& id);

  ServerContext& context_;
  PartnerLink& link_;
  std::map<RecordId, Job> jobs_;
  // Each job is in one of these two.
  std::deque<RecordId> waiting_;
  std::map<RecordId, Asked> asked_;
  FetchWindow window_;
  RateLimit share_;  // of the answers while this server is behind
};

}  // namespace lanternhall::keeper
