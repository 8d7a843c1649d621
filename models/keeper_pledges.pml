/* When a server that has started may answer without one of its partners: trust.cpp and partner.cpp
 * in src/core/keeper/server. keeper_cursors.pml has the copying, which is one step here.
 *
 * A step is one exchange that gets through, or one fault, so every outage and split is covered. A
 * fact is a write or a vote. A disk is put back unnoticed, and another once that server answers.
 * A run resumes if its machine has seen every write since a run that was trusted. That also holds of
 * a machine from which the server had been moved away.
 *
 * Each WITHOUT_ switch takes one rule out, and must break the promise. Without a pledge, any partner
 * attests, as in release 0.5.0.
 */

#ifdef WITHOUT_A_PLEDGE
#define A_PLEDGE 0
#else
#define A_PLEDGE 1
#endif
#ifdef WITHOUT_CATCHING_UP_BEFORE_HOLDING
#define CATCHING_UP_BEFORE_HOLDING 0
#else
#define CATCHING_UP_BEFORE_HOLDING 1
#endif
#ifdef WITHOUT_AWAITING_RELEASE
#define AWAITING_RELEASE 0
#else
#define AWAITING_RELEASE 1
#endif
#ifdef WITHOUT_STARTING_BOUND
#define STARTING_BOUND 0
#else
#define STARTING_BOUND 1
#endif
#ifdef WITHOUT_RELEASE_BY_RELAY
#define RELEASE_BY_RELAY 0
#else
#define RELEASE_BY_RELAY 1
#endif
#ifdef WITHOUT_A_SOUND_HOLDER
#define A_SOUND_HOLDER 0
#else
#define A_SOUND_HOLDER 1
#endif
#ifdef WITHOUT_DOUBTING_STORED_PLEDGES
#define DOUBTING_STORED_PLEDGES 0
#else
#define DOUBTING_STORED_PLEDGES 1
#endif
#ifdef WITHOUT_CUSTODY
#define CUSTODY 0
#else
#define CUSTODY 1
#endif
#ifdef WITHOUT_RESUMING_BOUND
#define RESUMING_BOUND 0
#else
#define RESUMING_BOUND 1
#endif
#ifdef WITHOUT_NOTING_A_MOVE
#define NOTING_A_MOVE 0
#else
#define NOTING_A_MOVE 1
#endif

#define only(x) (1 << (x))
#define has(set, x) (((set) >> (x)) & 1)
#define add(set, x) set = set | only(x)
#define drop(set, x) set = set & ~only(x)
#define others(s) (7 - only(s))
#define third(s, t) (3 - (s) - (t))

/* On disk. */
byte facts[3];
byte holds[3]; /* the partners whose pledge it holds */
byte stored[3]; /* `bound` of the run that it resumes */
/* In memory, each a set of partners. */
byte awaited[3];
byte pledged[3], withdrawn[3]; /* a run begins with neither */
byte bound[3];                 /* they may hold its pledge, so it does not count with the third */
bit trusted[3] = 1, resumes[3];

byte acknowledged, old_facts, old_holds, backed_up = 3, bad = 3;
byte old_bound, met; /* who has heard of the server since it was moved */
bit was_moved;
byte bad_disks, restarts, pledges, moves; /* what is left of the scene's budget */
hidden byte i;

#define is_sound(t, s) (trusted[t] || has(holds[s], t) || !A_SOUND_HOLDER)
#define counts(s, t) (trusted[s] && !has(bound[s], third(s, t)))

inline start(s) {
  trusted[s] = 0; awaited[s] = others(s); bound[s] = STARTING_BOUND * others(s);
  pledged[s] = 0; withdrawn[s] = 0; resumes[s] = 0; stored[s] = 0;
}
/* The last trusted run was bound to `i`. */
inline resume(s) {
  i = RESUMING_BOUND * i; start(s); resumes[s] = 1;
  stored[s] = i; bound[s] = i; withdrawn[s] = others(s) & ~bound[s]
}
inline meet(t, s) { if :: was_moved && backed_up == s && NOTING_A_MOVE -> add(met, t) :: else fi }
inline trust(s) {
  trusted[s] = 1; awaited[s] = 0; withdrawn[s] = others(s) & ~pledged[s];
  if :: DOUBTING_STORED_PLEDGES && !resumes[s] -> holds[s] = holds[s] & pledged[s] :: else fi;
  resumes[s] = 0; stored[s] = 0;
  if :: bad == s -> bad = 3; met = 0 :: else fi
}
/* What any message from s tells t. */
inline hear(t, s) {
  meet(t, s);
  if :: has(withdrawn[s], t) -> drop(holds[t], s) :: else fi;
  if
  :: !trusted[t] && has(holds[s], t) && !has(withdrawn[t], s) && STARTING_BOUND -> add(bound[t], s)
  :: !trusted[t] && !has(holds[s], t) -> drop(bound[t], s)
  :: else
  fi
}
inline follow(s, t) { hear(t, s); hear(s, t); facts[s] = facts[s] | facts[t] }
inline attest(t, s) {
  follow(s, t); drop(bound[s], third(s, t));
  if :: has(holds[t], s) -> add(pledged[s], t) :: else fi;
  resumes[s] = 0; trust(s)
}

inline back_up() {
  backed_up = bad_disks - 1; old_facts = facts[backed_up]; old_holds = holds[backed_up]
}

/* The promise: any two whose answers count together have all that was acknowledged. */
#define QUORUM(s, t) \
  :: d_step { counts(s, t) && counts(t, s) -> assert((facts[s] | facts[t]) == acknowledged) } \
  :: d_step { counts(s, t) && counts(t, s) && !acknowledged -> facts[s] = 1; facts[t] = 1; acknowledged = 1 }

#define PAIR(s, t) \
  :: d_step { hear(t, s) } \
  :: d_step { \
       follow(s, t); drop(awaited[s], t); \
       if :: !awaited[s] && !trusted[s] -> resumes[s] = 0; trust(s) :: else fi \
     } \
  :: d_step { \
       counts(s, t) && pledges && !has(pledged[s], t) -> pledges--; \
       add(pledged[s], t); drop(withdrawn[s], t); add(bound[s], t); drop(holds[s], third(s, t)) \
     } \
  :: d_step { \
       has(pledged[s], t) && !has(bound[t], third(s, t)) -> \
       if :: CATCHING_UP_BEFORE_HOLDING -> follow(t, s) :: else fi; add(holds[t], s) \
     } \
  :: d_step { has(pledged[s], t) -> drop(pledged[s], t); add(withdrawn[s], t) } \
  :: d_step { has(withdrawn[s], t) && (!has(holds[t], s) || !AWAITING_RELEASE) -> drop(bound[s], t) } \
  /* Server t asks the third on behalf of s. */ \
  :: d_step { \
       !trusted[s] -> \
       if :: RELEASE_BY_RELAY -> drop(holds[third(s, t)], s) :: else fi; \
       meet(third(s, t), s); follow(t, third(s, t)); attest(t, s) \
     } \
  :: d_step { !trusted[s] && (has(holds[t], s) && is_sound(t, s) || !A_PLEDGE) -> attest(t, s) } \
  :: d_step { \
       resumes[s] && !has(stored[s], third(s, t)) && !(bad == s && has(met, t)) -> \
       follow(s, t); trust(s) \
     }

#define SERVER(s) \
  :: d_step { restarts -> restarts--; start(s) } \
  :: d_step { restarts && (trusted[s] || resumes[s]) -> restarts--; i = (trusted[s] -> bound[s] : stored[s]); resume(s) } \
  :: d_step { \
       backed_up == s && bad == 3 -> \
       facts[s] = old_facts; holds[s] = old_holds; old_facts = 0; old_holds = 0; \
       backed_up = 3; bad = s; bad_disks--; \
       if :: was_moved || !CUSTODY -> i = old_bound; resume(s) :: else -> start(s) fi; \
       was_moved = 0; old_bound = 0 \
     }

init {
  d_step { for (i : 0 .. 2) { withdrawn[i] = others(i) } skip }
  if
  :: d_step { bad_disks = 1; restarts = 2; pledges = 2; moves = 1 }
  :: d_step { bad_disks = 2; restarts = 2; pledges = 3 }
  fi;
end:
  do
  QUORUM(0, 1) QUORUM(0, 2) QUORUM(1, 2) SERVER(0) SERVER(1) SERVER(2)
  PAIR(0, 1) PAIR(0, 2) PAIR(1, 0) PAIR(1, 2) PAIR(2, 0) PAIR(2, 1)
  /* The servers are alike, so the last bad disk is server 0's, and the one before it is server 1's. */
  :: d_step { bad_disks && backed_up == 3 -> back_up() }
  :: d_step {
       moves && bad_disks && backed_up == 3 && trusted[0] -> moves--; back_up();
       was_moved = 1; old_bound = bound[backed_up]; start(backed_up)
     }
  od
}
