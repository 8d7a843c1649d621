#pragma once

#include <set>

#include "core/keeper/server/desk.h"

namespace lanternhall::keeper {

// Decides a server's votes. Before it votes against a host it probes that host, which may object.
class Elections {
 public:
  // `is_returning`: the disk has had an earlier run.
  Elections(ServerContext& context, Connections& connections, Desk& desk, Quotas& quotas,
            bool is_returning);

  Verdict on_ballot(Visitor& visitor, const Ballot& ballot);
  void on_stance(const Visitor& visitor, const Stance& stance);
  void poll(Alarm& alarm);

 private:
  // A key's latest ballot. It is remembered for as long as the key may give no other.
  struct Bid {
    ConnectionId connection{};
    Holder holder;
    Ballot ballot;
    Time given;
    bool waits = true;
    Refusal refusal = Refusal::kNone;
    std::optional<Reign> defers_to;  // a vote that was yet to be used when this bid came
  };
  struct Probing {
    uint64_t number = 0;
    Reign host;
    Time until;
    Time again;
  };
  // The host is asked about one bid at a time: the first that waits.
  struct Contest {
    std::vector<Bid> bids;
    std::optional<Probing> probing;
    Time settled_at = kLongAgo;  // the winner of a vote for which several stood
    Time next_vote = kLongAgo;   // unless the last is used sooner
    Time due = kNever;
  };

  bool awaits_opening(const Visitor& visitor, const Record& record) const;
  Refusal judge(Visitor& visitor, const Record* record, const Ballot& ballot);
  bool may_open(const Visitor& visitor, const Record* record) const;
  Verdict verdict_on(const Bid& bid, Visitor& visitor, const Record* record) const;
  // Gives when to come back, or nothing if the bid can be decided.
  std::optional<Time> hold(Contest& contest, const Bid& bid, const Record* record);
  // Gives when to come back, or nothing if the host need not be waited for.
  std::optional<Time> probe(Contest& contest, const Bid& bid, const Record* record);
  void rank_rivals(Contest& contest) const;
  // Decides all that can be. The asker is told by the caller, and others from here.
  void advance(const RecordId& id, const Visitor* asker);
  void decide(Bid& bid, Visitor& visitor, Refusal refusal);

  ServerContext& context_;
  Connections& connections_;
  Desk& desk_;
  Quotas& quotas_;
  bool is_returning_;
  std::map<RecordId, Contest> contests_;
  std::set<std::pair<Time, RecordId>> timers_;
  uint64_t probes_ = 0;
};

}  // namespace lanternhall::keeper
