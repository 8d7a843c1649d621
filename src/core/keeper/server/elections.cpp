#include "core/keeper/server/elections.h"

namespace lanternhall::keeper {
namespace {

constexpr Duration kBetweenBallots = 400ms;
constexpr size_t kMostBids = 256;
constexpr Duration kShortestProbing = 90ms;
constexpr Duration kLeastMargin = 40ms;  // beyond the round trip
constexpr Duration kLongestProbing = 1500ms;
// All losing candidates turn to a new host at once, which may delay its answer to a probe by this
// much.
constexpr Duration kSettlingIn = 1s;
constexpr Duration kHostReconnectsWithin = 1500ms;  // it calls about once a second
constexpr Duration kOpenerIsGoneAfter = 3s;
constexpr int kProbes = 12;
// So many at least have time to be answered. At 20% loss each way, all fail once in 450 times.
constexpr int kProbesInTime = 6;

// Terms and histories rise in bounded steps, so that nobody can use the numbers up. A call that is
// brought here may begin at large ones.
constexpr uint64_t kMostSkipped = 1 << 16;
constexpr uint64_t kHighestFirstTerm = uint64_t{1} << 40;
constexpr uint64_t kHighestFirstHistory = uint64_t{1} << 54;

bool has_vote(const Record* record, const Holder& holder, const Reign& reign) {
  return record && record->promises().promised == reign && record->promises().voted == holder &&
         record->certified() < reign;
}

Refusal judge_reign(const Record* record, const Ballot& ballot) {
  const Reign promised = record ? record->promises().promised : Reign{};
  const Reign& asked = ballot.reign;
  const bool has_log = record && record->has_log();
  if (!opens(ballot.purpose)) {
    if (asked.history != record->tip().reign.history) return Refusal::kOtherHistory;
  } else if (has_log && (asked.history <= record->tip().reign.history ||
                         ballot.follows < record->tip().reign.history)) {
    return Refusal::kOtherHistory;
  }
  if (asked <= promised || asked.term <= promised.term) return Refusal::kTermTaken;
  const Term highest_term =
      std::max(promised.term + kMostSkipped, opens(ballot.purpose) ? kHighestFirstTerm : 0);
  if (asked.term > highest_term ||
      asked.history > std::max(promised.history + kMostSkipped, kHighestFirstHistory)) {
    return Refusal::kTermTooHigh;
  }
  return Refusal::kNone;
}

bool has_moderators_receipt(const Visitor& visitor) {
  const std::optional<Receipt>& receipt = visitor.shown.receipt;
  return receipt && receipt->moderator;
}

// Whether the access list has seen the appointment on which the candidate's title rests, and so
// knows what has become of it. The owner's never ends.
bool knows_appointment(const Visitor& visitor, const Record& record, const Ballot& ballot,
                       const CipherSuite& suite) {
  const MemberId member = visitor.holder.member;
  if (!visitor.title || visitor.title->owner == member) return false;
  if (ballot.authority && member != ballot.authority->deed.founder &&
      !ballot.authority->promotions.empty())
    return record.access().has_used(ballot.authority->promotions[0], suite);
  return record.access().reads_after(member).has_value();
}

}  // namespace

Elections::Elections(ServerContext& context, Connections& connections, AccessPolicy& policy,
                     Quotas& quotas, bool is_returning)
    : context_(context),
      connections_(connections),
      policy_(policy),
      quotas_(quotas),
      is_returning_(is_returning) {}

bool Elections::may_open(const Visitor& visitor, const Record* record, const Ballot& ballot) const {
  const MemberId member = visitor.holder.member;
  const bool has_log = record && record->has_log();
  const bool is_owned = has_owner(visitor.shown.record);
  if (is_owned && !visitor.title) return false;
  if (has_log && policy_.may_take_back(visitor, *record)) return true;
  // A signed promotion counts only if this server may have lost it, since the access list may hold
  // a later kick or demotion. If a call has no owner and no log here, anyone may open it.
  const bool has_forgotten = !has_log || record->log().summary.founding.era != context_.era();
  const bool is_believed =
      is_owned ? has_forgotten && visitor.title->is_moderator() &&
                     !(has_log && knows_appointment(visitor, *record, ballot, context_.suite))
               : !has_log;
  if (!is_believed && !moderates(visitor, record)) return false;
  // A host that is here with a newer receipt may show that the candidate was kicked.
  const std::optional<Receipt>& receipt = visitor.shown.receipt;
  const bool is_moderator = is_owned || moderates(visitor, record);
  return std::ranges::none_of(connections_.of(visitor.shown.record), [&](const Visitor* other) {
    const std::optional<Receipt>& theirs = other->shown.receipt;
    if (!theirs || !theirs->host || other->holder.member == member) return false;
    if (context_.now - connections_.last_heard(*other) > kReceiptsWithin) return false;
    if (receipt && theirs->tip <= receipt->tip) return false;
    if (has_log && theirs->tip <= record->tip()) return false;
    if (visitor.title && visitor.title->owner == member) return false;
    return !is_moderator || theirs->bans.may_hold(member);
  });
}

// A long log takes seconds to store, so a second reopener waits, or each would undo the other. It
// does not wait for an opener whom it has kicked, and a moderator does not wait for a guest.
bool Elections::awaits_opening(const Visitor& visitor, const Record& record) const {
  const Promises::Host& host = record.promises().host;
  if (!host.opens || host.reign != record.promises().promised || record.tip().reign >= host.reign ||
      host.holder.member == visitor.holder.member || record.host_silence() >= kOpenerIsGoneAfter)
    return false;
  const std::vector<Visitor*> present = connections_.of(record.id());
  const auto opener = std::ranges::find(present, host.holder, &Visitor::holder);
  const std::optional<Receipt>& receipt = visitor.shown.receipt;
  const bool knows_of_kick = (receipt && receipt->bans.may_hold(host.holder.member)) ||
                             (visitor.title && visitor.kicked->contains(host.holder.member));
  return opener != present.end() && !knows_of_kick &&
         ((*opener)->title || moderates(**opener, &record) || !moderates(visitor, &record));
}

Refusal Elections::judge(Visitor& visitor, const Record* record, const Ballot& ballot) {
  const AccessStatus status = policy_.status_of(visitor, record);
  const bool has_log = status != AccessStatus::kNoRecord;
  if (ballot.purpose == Purpose::kCreate && has_log) return Refusal::kExists;
  if (status < AccessStatus::kForgotten && (has_log || !opens(ballot.purpose))) {
    return Refusal::kNotAdmitted;
  }
  if (status == AccessStatus::kForgotten && !opens(ballot.purpose)) return Refusal::kMustReopen;
  if (opens(ballot.purpose) && !may_open(visitor, record, ballot)) return Refusal::kMayNotReopen;
  if (has_vote(record, visitor.holder, ballot.reign)) return Refusal::kNone;
  if (ballot.purpose == Purpose::kReopen && record && awaits_opening(visitor, *record))
    return Refusal::kHostObjects;
  if (record && !quotas_.has_room(*record, visitor.holder.member)) return Refusal::kRecordFull;
  return judge_reign(record, ballot);
}

Verdict Elections::verdict_on(const Bid& bid, Visitor& visitor, const Record* record) const {
  const Ballot& ballot = bid.ballot;
  Verdict verdict{ballot.purpose, ballot.reign, bid.refusal};
  if (bid.refusal != Refusal::kNone || !has_vote(record, bid.holder, ballot.reign)) return verdict;
  Vote vote{context_.runs, context_.era(), record->tip()};
  if (ballot.purpose == Purpose::kReopen) {
    if (record->has_log() && !policy_.may_take_back(visitor, *record)) vote.proof = record->tip();
    if (has_moderators_receipt(visitor)) {
      vote.proof = std::max(vote.proof, std::optional(visitor.shown.receipt->tip));
    }
  }
  if (opens(ballot.purpose)) vote.title = visitor.title;
  vote.is_stranger = record->is_stranger(visitor.holder.member);
  vote.tag = context_.notary.tag_of(vote, record->id(), bid.holder, ballot.purpose, ballot.reign);
  verdict.vote = vote;
  return verdict;
}

Verdict Elections::on_ballot(Visitor& visitor, const Ballot& ballot) {
  const RecordId& id = visitor.shown.record;
  const Record* record = context_.records.find(id, context_.now);
  if (ballot.authority) {
    // Its signatures are checked once on each connection, however often the ballot is repeated.
    if (!visitor.kicked)
      visitor.title = title_of(context_.suite, id, visitor.holder.member, *ballot.authority);
    visitor.kicked = ballot.authority->kicked;
  }
  Bid bid{visitor.id, visitor.holder, ballot, context_.now};
  bid.refusal = judge(visitor, record, ballot);
  if (bid.refusal != Refusal::kNone || has_vote(record, bid.holder, ballot.reign)) {
    return verdict_on(bid, visitor, record);
  }
  std::vector<Bid>& bids = contests_[id].bids;
  const auto of_its_key = [&] {
    return std::ranges::find_if(
        bids, [&](const Bid& other) { return other.holder.member == bid.holder.member; });
  };
  if (ballot.purpose == Purpose::kElect && record &&
      record->promises().promised > record->certified())
    bid.defers_to = record->promises().promised;
  // A candidate's refused ballot is dropped when it stands again. Otherwise the one who had this
  // server's vote would always be first in line, and would split the next vote too.
  std::erase_if(bids, [&](const Bid& other) {
    return other.holder == bid.holder && other.refusal == Refusal::kTermTaken && !other.waits &&
           other.ballot.reign < ballot.reign;
  });
  if (const auto earlier = of_its_key(); earlier == bids.end()) {
    const auto place = std::ranges::find_if(bids, [&](const Bid& other) {
      return ballot.is_meeting && other.waits && !other.ballot.is_meeting && !contests_[id].probing;
    });
    if (bids.size() < kMostBids) bids.insert(place, bid);
  } else if (earlier->holder == bid.holder && earlier->ballot.reign == ballot.reign &&
             earlier->ballot.purpose == ballot.purpose) {
    earlier->connection = visitor.id;
    earlier->ballot.has_a_vote |= ballot.has_a_vote;
    bid.refusal = earlier->refusal;
  }
  advance(id, &visitor);
  if (const auto contest = contests_.find(id); contest != contests_.end()) {
    const auto own = of_its_key();
    if (own != bids.end() && own->ballot.reign == ballot.reign &&
        own->ballot.permit == ballot.permit)
      bid.refusal = own->refusal;
  }
  return verdict_on(bid, visitor, context_.records.find(id, context_.now));
}

void Elections::on_stance(const Visitor& visitor, const Stance& stance) {
  const RecordId& id = visitor.shown.record;
  const auto found = contests_.find(id);
  const Record* record = context_.records.find(id, context_.now);
  if (found == contests_.end() || !record || record->promises().host.holder != visitor.holder) {
    return;
  }
  Contest& contest = found->second;
  if (!contest.probing || contest.probing->number != stance.probe) return;
  contest.probing->until = kLongAgo;
  if (stance.objects) {
    std::ranges::find(contest.bids, true, &Bid::waits)->refusal = Refusal::kHostObjects;
    ++context_.counters.objections;
  }
  advance(id, nullptr);
}

std::optional<Time> Elections::hold(Contest& contest, const Bid& bid, const Record* record) {
  const Time now = context_.now;
  const Purpose purpose = bid.ballot.purpose;
  // A candidate from outside the meeting waits even on a sound disk, so that members go first.
  const bool may_go_on = context_.has_whole_disk && bid.ballot.is_meeting;
  const bool awaits_receipts =
      purpose == Purpose::kReopen || (is_returning_ && purpose != Purpose::kCreate && !may_go_on);
  if (bid.defers_to && now < contest.next_vote) return contest.next_vote;
  const Time receipts_by = context_.started + kReceiptsWithin;
  // The host is probed during the wait, since it gives way only to a part of the call that has been
  // standing for some time.
  const std::optional<Time> next_probe = probe(contest, bid, record);
  if (!context_.is_lone() || !awaits_receipts || now >= receipts_by || next_probe)
    return next_probe;
  contest.probing.reset();  // its consent would be stale by then
  return receipts_by;
}

std::optional<Time> Elections::probe(Contest& contest, const Bid& bid, const Record* record) {
  const Time now = context_.now;
  const Purpose purpose = bid.ballot.purpose;
  if (!record || purpose == Purpose::kReopen) return std::nullopt;
  const Promises::Host& host = record->promises().host;
  const bool overrules = purpose == Purpose::kOverrule &&
                         record->access().role_of(bid.holder.member) == Role::kModerator;
  if (overrules || host.holder == bid.holder || host.reign != record->certified() ||
      record->access().role_of(host.holder.member) == Role::kBanned) {
    return std::nullopt;
  }
  const std::vector<Visitor*> present = connections_.of(record->id());
  const auto found = std::ranges::find(present, host.holder, &Visitor::holder);
  if (found == present.end()) {
    // After an outage of all the servers, the host gets time to come back, since its deputies may
    // only have been quicker to reconnect.
    const Time back_by = context_.started + kHostReconnectsWithin;
    const bool was_hosting = record->head().hosting.goes_on;
    return now < back_by && was_hosting ? std::optional(back_by) : std::nullopt;
  }

  const Duration trip = std::min(kLongestProbing, (*found)->round_trip);
  const Duration trips = trip + std::max(trip / 4, kLeastMargin);
  const Duration window =
      std::clamp(std::max(trips, bid.ballot.patience), kShortestProbing, kLongestProbing);
  if (!contest.probing || contest.probing->host != host.reign) {
    const Time settled_at = host.reign == record->promises().promised ? contest.settled_at : now;
    contest.probing = Probing{++probes_, host.reign, std::max(now, settled_at) + window, now};
  }
  Probing& probing = *contest.probing;
  if (probing.until <= now) return std::nullopt;
  if (probing.again <= now) {
    connections_.send((*found)->id, Probe{probing.number, bid.holder, bid.ballot.hears});
    const bool is_in_time = probing.until - now > trip && window > trip;
    probing.again =
        now + std::min(window / kProbes, is_in_time ? (window - trip) / kProbesInTime : window);
  }
  return std::min(probing.until, probing.again);
}

void Elections::decide(Bid& bid, Visitor& visitor, Refusal refusal) {
  const RecordId& id = visitor.shown.record;
  if (refusal == Refusal::kNone && !has_moderators_receipt(visitor)) {
    refusal = quotas_.take_new_call(visitor.source, id, bid.ballot.permit);
    if (refusal == Refusal::kNeedsToken) ++context_.counters.refused_tokens;
    if (refusal != Refusal::kNone) ++context_.counters.refused_calls;
  }
  bid.refusal = refusal;
  if (refusal != Refusal::kNone) return;
  Record& record = context_.records.find_or_make(id, context_.now);
  Promises promises = record.promises();
  promises.promised = bid.ballot.reign;
  promises.voted = bid.holder;
  record.set_promises(promises);
  ++context_.counters.votes;
}

// The order of arrival may have split the last vote. So rivals are sorted in an order that is the
// same at every server, and a server that votes late prefers whoever already has a vote.
void Elections::rank_rivals(Contest& contest) const {
  const std::optional<Probing>& probing = contest.probing;
  const bool awaits_host = probing && (probing->until == kLongAgo || probing->until > context_.now);
  const auto is_rival = [](const Bid& bid) { return !bid.waits || bid.defers_to; };
  if (awaits_host || !std::ranges::all_of(contest.bids, is_rival)) return;
  std::ranges::sort(contest.bids, {}, [](const Bid& bid) {
    return std::tuple(!bid.ballot.is_meeting, !bid.ballot.has_a_vote, bid.holder.member);
  });
}

void Elections::advance(const RecordId& id, const Visitor* asker) {
  Contest& contest = contests_.at(id);
  Alarm alarm;
  bool has_voted = false;
  rank_rivals(contest);
  for (Bid& bid : contest.bids) {
    if (!bid.waits) continue;
    // A higher term would undo that vote before its winner could show it.
    if (has_voted && bid.ballot.purpose == Purpose::kElect) {
      bid.refusal = Refusal::kTermTaken;
      bid.given = context_.now;  // so that its repeats get the same answer
    }
    if (Visitor* visitor = connections_.find(bid.connection)) {
      const Record* record = context_.records.find(id, context_.now);
      // This ballot was cast before the new host was elected, so it is no reason to replace that
      // host.
      if (record && bid.defers_to && record->certified() >= *bid.defers_to &&
          bid.refusal == Refusal::kNone)
        bid.refusal = Refusal::kTermTaken;
      const Refusal refusal =
          bid.refusal != Refusal::kNone ? bid.refusal : judge(*visitor, record, bid.ballot);
      const auto later = refusal == Refusal::kNone ? hold(contest, bid, record) : std::nullopt;
      if (later) {
        alarm.no_later_than(*later);
        break;
      }
      decide(bid, *visitor, refusal);
      if (bid.refusal == Refusal::kNone) {
        has_voted = true;
        // An earlier winner that has handed over since is no rival.
        const auto is_rival = [&](const Bid& other) {
          return &other != &bid && (other.waits || other.refusal != Refusal::kNone);
        };
        if (std::ranges::any_of(contest.bids, is_rival))
          contest.settled_at = context_.now + kSettlingIn;
        contest.next_vote =
            context_.now +
            std::max(kBetweenBallots, 2 * std::min(visitor->round_trip, kLongestProbing / 2));
      }
      record = context_.records.find(id, context_.now);
      // The vote is sent unasked, since a call without a host is waiting for it and the candidate
      // would ask again only a round trip later.
      for (int copies = visitor == asker ? 0 : 2; copies > 0; --copies)
        policy_.report(*visitor, record, 0, verdict_on(bid, *visitor, record));
    }
    bid.waits = false;
    contest.probing.reset();
  }
  std::erase_if(contest.bids, [this](const Bid& bid) {
    return !bid.waits && bid.given + kBetweenBallots <= context_.now;
  });
  for (const Bid& bid : contest.bids) {
    if (!bid.waits) alarm.no_later_than(bid.given + kBetweenBallots);
  }
  if (context_.now < contest.settled_at) alarm.no_later_than(contest.settled_at);
  timers_.erase({contest.due, id});
  contest.due = alarm.due();
  if (contest.due == kNever) {
    contests_.erase(id);
  } else {
    timers_.emplace(contest.due, id);
  }
}

void Elections::poll(Alarm& alarm) {
  while (!timers_.empty() && timers_.begin()->first <= context_.now) {
    advance(RecordId(timers_.begin()->second), nullptr);
  }
  if (!timers_.empty()) alarm.no_later_than(timers_.begin()->first);
}

}  // namespace lanternhall::keeper
