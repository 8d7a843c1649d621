#pragma once

#include <set>

#include "core/keeper/server/access_policy.h"

namespace lanternhall::keeper {

// Decides how a server votes. Each ballot becomes a bid in its record's contest. Before the server
// votes against a host, it probes that host, which may object.
class Elections {
 public:
  // `is_returning` says that an earlier run has used this disk.
  Elections(ServerContext& context, Connections& connections, AccessPolicy& policy, Quotas& quotas,
            bool is_returning);

  Verdict on_ballot(Visitor& visitor, const Ballot& ballot);
  void on_stance(const Visitor& visitor, const Stance& stance);
  void poll(Alarm& alarm);

 private:
  // The latest ballot of one identity. It is remembered for as long as that identity may send no
  // other.
  struct Bid {
    ConnectionId connection{};
    Holder holder;
    Ballot ballot;
    Time given;
    bool waits = true;
    Refusal refusal = Refusal::kNone;
    std::optional<Reign> defers_to;  // a vote that was still unused when this bid came
  };
  struct Probing {
    uint64_t number = 0;
    Reign host;
    Time until;
    Time again;
  };
  // The bids for one record. The host is asked about one at a time, which is the first that is
  // waiting.
  struct Contest {
    std::vector<Bid> bids;
    std::optional<Probing> probing;
    Time settled_at = kLongAgo;  // when a vote for which several stood was last decided
    Time next_vote = kLongAgo;   // when it may vote again, unless the last vote is used sooner
    Time due = kNever;
  };

  bool awaits_opening(const Visitor& visitor, const Record& record) const;
  Refusal judge(Visitor& visitor, const Record* record, const Ballot& ballot);
  bool may_open(const Visitor& visitor, const Record* record, const Ballot& ballot) const;
  Verdict verdict_on(const Bid& bid, Visitor& visitor, const Record* record) const;
  // Returns when to look at the bid again, or nothing if it can be decided now.
  std::optional<Time> hold(Contest& contest, const Bid& bid, const Record* record);
  // Returns when to look at the bid again, or nothing if the host's answer need not be awaited.
  std::optional<Time> probe(Contest& contest, const Bid& bid, const Record* record);
  void rank_rivals(Contest& contest) const;
  // Decides every bid that can be decided. The caller answers `asker`, and this function answers
  // the others.
  void advance(const RecordId& id, const Visitor* asker);
  void decide(Bid& bid, Visitor& visitor, Refusal refusal);

  ServerContext& context_;
  Connections& connections_;
  AccessPolicy& policy_;
  Quotas& quotas_;
  bool is_returning_;
  std::map<RecordId, Contest> contests_;
  std::set<std::pair<Time, RecordId>> timers_;
  uint64_t probes_ = 0;
};

}  // namespace lanternhall::keeper
