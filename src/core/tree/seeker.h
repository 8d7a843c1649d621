#pragma once

#include <optional>
#include <vector>

#include "core/tree/arrival.h"
#include "core/tree/handoff.h"
#include "core/tree/leads.h"

namespace lanternhall::tree {

// The margin that a planned move must leave, so that the peer's media never ends up so late that it
// would move back.
inline constexpr Duration kSlackKept = 2 * kHeartbeatInterval;

// After this long, an orphan becomes desperate. A member that failed to take it is left alone for
// as long.
inline constexpr Duration kLongWait = 1s;

// How badly a peer needs another parent, which decides what it will accept.
enum class Urgency : uint8_t {
  kOptional,   // only a place with video, where its whole subtree hears in time
  kPressed,    // the parent is going: any slot
  kLate,       // its audio is too late to play: any earlier place, even without video
  kOrphan,     // it has no feed: whoever has one and room
  kDesperate,  // it has had no feed for long: also a full parent, or one behind a relay
};

// Finds this peer a parent. At every urgency, it takes candidates from the same ranking of the map.
// Asking a candidate commits to nothing, because the old parent stays active until another's media
// passes the fence. Every handoff begins in start(). Other classes only name a parent or give
// advice.
class Seeker {
 public:
  Seeker(Surroundings& around, const Upstream& upstream, Handoff& handoff, const Standby& standby,
         const Slots& slots, const Survey& survey)
      : around_(around),
        upstream_(upstream),
        handoff_(handoff),
        standby_(standby),
        slots_(slots),
        survey_(survey) {}

  void on(MemberId from, const HailReply& reply);
  void on(MemberId from, const Advice& advice);
  void on(MemberId from, const Referral& referral) { arrival_.on(from, referral); }
  // Call this when a datagram of the active parent has been admitted.
  void on_heard();
  void on_swapped();
  void on_aborted(const Attempt& attempt, AbortReason reason, const Refusal* refusal);
  void on_sent_away(MemberId parent, MemberId adopter);
  void on_rival_known();
  // `seeks` is false for a root that stays one.
  void tick(bool seeks);

  // Chooses a parent for a peer that is still fed, in the tree that `root` would have without
  // `gone`.
  MemberId choose(Urgency urgency, MemberId gone = kNobody, MemberId root = kNobody) const;
  // Starts a planned move, replacing any other. Does nothing for kNobody.
  void move_to(MemberId adopter, Urgency urgency);

 private:
  // The state of a search for a parent, while this peer has no feed.
  struct Search {
    Time began;
    MemberId ask_first = kNobody;
    bool blames_parent = false;  // the standby has shown that this peer's own link works
    Time next_step = began;
    Time next_guess = began;
    Time next_offer = began;
    Time next_hail = began + kLongWait;  // it comes sooner if a request has brought nothing
    uint32_t asks = 0;
    uint32_t hails = 0;
    uint32_t refusals = 0;
  };

  void start(MemberId adopter, const Plea& plea);
  bool idle() const { return upstream_.parent() != kNobody && handoff_.attempts().empty(); }
  bool usable(MemberId candidate) const;

  void fall_back_on_winner(const Attempt& move);
  void move_on();
  bool can_afford(const TreeMap& map, int trip) const;
  Duration lateness() const;
  MemberId relayed_adopter(const TreeMap& map, int longest_trip) const;
  void improve();
  void ask_for_trade();
  void follow_plan(const Advice& advice);

  bool leaves_lagging_parent() const;
  Time trouble_at() const;
  Time rollback_at() const;
  bool standby_would_help() const;
  Urgency urgency() const;
  void begin_search();
  void ask_next();
  bool leaves_to_others(const TreeMap& map, MemberId adopter) const;
  bool ask_ushers();
  void ask_at_door();
  void hail();
  void ask(const Candidate& candidate);
  bool make_way();
  Duration turn(MemberId candidate) const;
  bool untried(MemberId member) const;
  MemberId likely_root(std::span<const MemberId> dead) const;
  std::vector<Candidate> rank() const;
  std::optional<Candidate> best_offer(std::span<const Candidate> ranked) const;
  std::optional<Candidate> best_guess(std::span<const Candidate> ranked) const;

  Surroundings& around_;
  const Upstream& upstream_;
  Handoff& handoff_;
  const Standby& standby_;
  const Slots& slots_;
  const Survey& survey_;
  Arrival arrival_{around_};
  Leads leads_{around_};
  std::optional<Search> search_;
  MemberId last_parent_ = kNobody;
  Time content_at_ = kLongAgo;  // when its audio was last in time and its edge direct
};

}  // namespace lanternhall::tree
