/* Whether a server's old machine can do harm once the server has moved: placements, in
 * partner_link.cpp, partner.cpp and trust.cpp in src/core/keeper/server.
 *
 * The old machine never stops, and never learns that it was replaced. The server's name may lead to
 * either machine at any time, and differently at each partner. The new machine begins with an old
 * copy, or with nothing. A partner may restart, and its disk may be put back to any earlier moment.
 * As in keeper_pledges.pml, only one server at a time lacks what it has confirmed, and a fact is a
 * write or a vote, so a fact that is missed stands for a lost write or a second host.
 *
 * Pledges are left out, with one limit. If the old machine was cut off while it held a partner's
 * pledge, and that partner's disk is put back to before the move, the two are exactly as they once
 * rightly were. No rule can then stop them while they hear nobody else: twin_stories_test.cpp plays
 * that beside a mere reboot, and finds the same datagrams in both.
 *
 * Each WITHOUT_ switch takes one rule out, and must break the promise.
 */

#ifdef WITHOUT_REFUSING_A_LOWER_PLACEMENT
#define REFUSING_A_LOWER_PLACEMENT 0
#else
#define REFUSING_A_LOWER_PLACEMENT 1
#endif
#ifdef WITHOUT_MEETING_BOTH_PARTNERS
#define MEETING_BOTH_PARTNERS 0
#else
#define MEETING_BOTH_PARTNERS 1
#endif
#ifdef WITHOUT_STORING_PLACEMENTS
#define STORING_PLACEMENTS 0
#else
#define STORING_PLACEMENTS 1
#endif
#ifdef WITHOUT_PASSING_PLACEMENTS_ON
#define PASSING_PLACEMENTS_ON 0
#else
#define PASSING_PLACEMENTS_ON 1
#endif
#ifdef WITHOUT_CATCHING_UP_AGAIN
#define CATCHING_UP_AGAIN 0
#else
#define CATCHING_UP_AGAIN 1
#endif

/* The partners are 0 and 1. */
#define OLD 2
#define NEW 3
#define NOBODY 4
#define other(p) (1 - (p))

byte facts[4];
bit trusted[4];
bit fenced[2];       /* on disk: it has the new placement */
byte counted[2];     /* the machine whose run it names */
bit has_moved[2], has_other[2]; /* it has caught up with that server in this run */
bit has_met[2];      /* the new machine, which has caught up with it */
bit is_started;      /* the new machine */
byte acknowledged, old_facts, backed_up = NOBODY, restarts = 2;
bit old_fenced, is_set_back, may_be_set_back = 1;

inline start(p) { trusted[p] = 0; counted[p] = NOBODY; has_moved[p] = 0; has_other[p] = 0 }
inline trust(p) { trusted[p] = 1; if :: backed_up == p -> is_set_back = 0 :: else fi }
inline fence(p) {
  if
  :: !fenced[p] ->
     fenced[p] = 1;
     counted[p] = (counted[p] == OLD && REFUSING_A_LOWER_PLACEMENT -> NOBODY : counted[p]);
     has_moved[p] = has_moved[p] && !CATCHING_UP_AGAIN
  :: else
  fi
}
inline talk(p) {
  if :: PASSING_PLACEMENTS_ON && (fenced[0] || fenced[1]) -> fence(0); fence(1) :: else fi
}
/* Two writes or votes in turn, so that one can be made on either side of the move. */
inline acknowledge(s, t) {
  facts[s] = facts[s] | (acknowledged + 1); facts[t] = facts[t] | (acknowledged + 1);
  acknowledged = 2 * acknowledged + 1
}

/* The promise: any two whose answers count together have all that was acknowledged. */
#define QUORUM(s, t, agree) \
  :: d_step { trusted[s] && trusted[t] && (agree) -> assert((facts[s] | facts[t]) == acknowledged) } \
  :: d_step { trusted[s] && trusted[t] && (agree) && acknowledged < 3 -> acknowledge(s, t) }

#define MACHINE(p, m) \
  QUORUM(p, m, counted[p] == m) \
  :: d_step { counted[p] == m -> facts[p] = facts[p] | facts[m]; has_moved[p] = 1 } \
  :: d_step { counted[p] == m -> facts[m] = facts[m] | facts[p]; has_met[p] = has_met[p] || m == NEW } \
  /* Either of the others attests to p, with what it has just copied from the third. */ \
  :: d_step { \
       !trusted[p] && counted[p] == m && counted[other(p)] == m -> \
       facts[m] = facts[m] | facts[other(p)]; facts[p] = facts[p] | facts[m]; trust(p) \
     } \
  :: d_step { \
       !trusted[p] && counted[other(p)] == m -> talk(p); \
       if \
       :: counted[other(p)] == m -> \
          facts[other(p)] = facts[other(p)] | facts[m]; facts[p] = facts[p] | facts[other(p)]; trust(p) \
       :: else \
       fi \
     }

#define PARTNER(p) \
  MACHINE(p, OLD) MACHINE(p, NEW) \
  :: d_step { !fenced[p] || !REFUSING_A_LOWER_PLACEMENT -> counted[p] = OLD } \
  :: d_step { is_started -> fence(p); counted[p] = NEW } \
  :: d_step { talk(p); facts[p] = facts[p] | facts[other(p)]; has_other[p] = 1 } \
  :: d_step { !trusted[p] && has_moved[p] && has_other[p] -> trust(p) } \
  :: d_step { restarts -> restarts--; start(p); fenced[p] = fenced[p] && STORING_PLACEMENTS } \
  /* It has seen every write of its disk, and so resumes beside either. */ \
  :: d_step { \
       restarts && trusted[p] -> restarts--; counted[p] = NOBODY; \
       fenced[p] = fenced[p] && STORING_PLACEMENTS \
     } \
  :: d_step { backed_up == NOBODY -> backed_up = p; old_facts = facts[p]; old_fenced = fenced[p] } \
  :: d_step { \
       backed_up == p && may_be_set_back && (!is_started || trusted[NEW]) -> \
       may_be_set_back = 0; is_set_back = 1; facts[p] = old_facts; fenced[p] = old_fenced; start(p) \
     } \
  /* As any other run may, it takes one partner's word for the third. */ \
  :: d_step { \
       !MEETING_BOTH_PARTNERS && has_met[p] && !trusted[NEW] -> \
       facts[NEW] = facts[NEW] | facts[0] | facts[1]; trusted[NEW] = 1 \
     }

init {
  d_step { trusted[0] = 1; trusted[1] = 1; trusted[OLD] = 1; counted[0] = OLD; counted[1] = OLD }
end:
  do
  PARTNER(0) PARTNER(1) QUORUM(0, 1, true)
  :: d_step { !is_started && !is_set_back -> is_started = 1 }
  :: d_step { has_met[0] && has_met[1] -> trusted[NEW] = 1 }
  od
}
