/* Crossed handoffs among competing children: the rules of src/core/tree/{handoff,slots,upstream}.
 *
 * A message is a flag that is set when it is first sent and never cleared. Its receiver may take it
 * at any later step, any number of times or never, which covers loss, duplication and reordering.
 * Any timer may fire at any step. Each WITHOUT_ switch takes one rule out, and must break a promise.
 * init lists the races; every interleaving of each is searched.
 */

#define PEERS 4 /* peer 0 is the first host */
#define NOBODY PEERS
#define EDGES 7 /* three of the first tree, and up to four attempts */
#define room(p) (p == 0 -> PEERS - 1 : 1)

/* A label packs (term, beacon, fewest hops) into a number. Higher is better, and a hop costs 1. */
#define FIRST_LABEL 4
#define NEXT_BEACON 8
#define NEXT_TERM 12

typedef Peer {
  byte parent = NOBODY, previous_parent = NOBODY, generation, label;
  byte counter; /* the highest generation taken */
  byte dead     /* for the checks only: a bit for each aborted or superseded generation */
};
Peer peer[PEERS];
byte heir = NOBODY;

/* One attempt, what became of it, and its messages. */
typedef Edge {
  byte child, parent, generation; /* no generation: not yet asked for */
  byte fed;                       /* the label on the latest feed datagram to get through */
  bit open, release
};
Edge edge[EDGES];
byte edges;

mtype = { free, reserved, feeding, draining };
typedef Slot { mtype state = free; byte generation /* the newest seen, even when free */ };
Slot slots[PEERS * PEERS];

#define slot(p, c) slots[p * PEERS + c]
#define count(p, test) (test(p, 0) + test(p, 1) + test(p, 2) + test(p, 3))
#define is_held(p, c) (slot(p, c).state != free)
#define is_feeding(p, c) (slot(p, c).state == feeding)

/* Within the process of edge e. */
#define C edge[e].child
#define P edge[e].parent
#define G edge[e].generation
#define in_use (peer[C].parent == P && peer[C].generation == G && !edge[e].release)
#define slot_is(what) (slot(P, C).generation == G && slot(P, C).state == what)

hidden byte at, i;

inline check_no_loop() {
  at = C;
  for (i : 1 .. PEERS) { at = (at == NOBODY -> NOBODY : peer[at].parent) }
  assert(at == NOBODY)
}

/* ---- The child's side ---- */

#define trying(k) (edge[k].open && edge[k].child == C && edge[k].parent == P)
#define may_begin (peer[C].parent != P && peer[C].label < NEXT_TERM && \
                   !trying(3) && !trying(4) && !trying(5) && !trying(6))

inline begin_attempt() {
  peer[C].counter++;
  G = peer[C].counter;
#ifdef WITHOUT_NEW_GENERATION_FOR_ROLLBACK
  G = (P == peer[C].previous_parent -> slot(P, C).generation : G);
#endif
  edge[e].open = true
}

inline retire(k) {
  edge[k].open = false;
  edge[k].release = true;
  peer[edge[k].child].dead = peer[edge[k].child].dead | (1 << edge[k].generation)
}

#ifdef WITHOUT_WINNER_ENDING_OTHER_ATTEMPTS
#define is_superseded(k) (edge[k].generation > 0 && !edge[k].open)
#else
#define is_superseded(k) (edge[k].generation > 0)
#endif

inline retire_others() {
  for (i : 0 .. EDGES - 1) {
    if
    :: i != e && edge[i].child == C && is_superseded(i) -> retire(i)
    :: else
    fi
  }
}

inline abort_attempt() {
  retire(e);
#ifdef WITHOUT_BURNING_FAILED_GENERATIONS
  peer[C].counter = G - 1;
#endif
}

#if defined(WITHOUT_LABEL_CHECK)
#define feasible (edge[e].fed > 0)
#elif defined(WITHOUT_STRICTLY_BETTER_LABEL)
#define feasible (edge[e].fed > 0 && edge[e].fed >= peer[C].label)
#elif defined(WITHOUT_LABEL_CHECK_ON_ROLLBACK)
#define feasible (edge[e].fed > (P == peer[C].previous_parent -> 0 : peer[C].label))
#else
#define feasible (edge[e].fed > peer[C].label)
#endif

inline swap() {
  assert(G > peer[C].generation && !(peer[C].dead & (1 << G))); /* nothing is revived */
  assert(slot_is(feeding));                                     /* make before break */
  retire_others();
  edge[e].open = false;
  peer[C].previous_parent = peer[C].parent;
  peer[C].parent = P;
  peer[C].generation = G;
  check_no_loop()
}

inline become_host() {
  peer[C].label = NEXT_TERM;
#ifndef WITHOUT_NEW_HOST_DROPPING_ITS_PARENT
  retire_others();
  retire(e);
  peer[C].parent = NOBODY
#endif
}

/* A child may skip any label, which is also how it holds its own still for a move. */
#ifdef WITHOUT_FENCE_ON_ARRIVAL
#define takes_label (edge[e].fed - 1 > peer[C].label)
#else
#define takes_label (edge[e].fed - 1 > peer[C].label && in_use)
#endif

/* ---- The parent's side ---- */

#ifdef WITHOUT_COUNTING_RESERVED_SLOTS
#define has_room (is_held(P, C) || count(P, is_feeding) < room(P))
#else
#define has_room (is_held(P, C) || count(P, is_held) < room(P))
#endif

#ifdef WITHOUT_REFUSING_OLDER_ASKS
#define is_newest (G != slot(P, C).generation)
#else
#define is_newest (G > slot(P, C).generation)
#endif

#ifdef WITHOUT_GENERATION_IN_RELEASE
#define release_applies is_feeding(P, C)
#else
#define release_applies slot_is(feeding)
#endif

/* A slot that is not feeding may go at any time, to an orphan or with its lease. One that is feeding
 * outlasts the attempt, because the child counts the lease from its first ask. */
#ifdef WITHOUT_CHILD_LEASE_ENDING_FIRST
#define may_lapse (slot_is(reserved) || slot_is(draining) || (slot_is(feeding) && !in_use))
#else
#define may_lapse (slot_is(reserved) || slot_is(draining) || (slot_is(feeding) && edge[e].release))
#endif

/* No message may close the feed that its child is using. */
inline set_slot(next) {
  assert(!(is_feeding(P, C) && peer[C].parent == P && peer[C].generation == slot(P, C).generation));
  slot(P, C).state = next
}

inline grant() {
  set_slot(reserved);
  slot(P, C).generation = G;
  assert(count(P, is_held) <= room(P))
}

/* A datagram that its child will refuse changes nothing, so the search leaves it out. */
#ifdef WITHOUT_FENCE_ON_ARRIVAL
#define has_news (edge[e].fed < peer[P].label)
#else
#define has_news (edge[e].fed < peer[P].label && !edge[e].release)
#endif

/* Everything that can happen to one edge. The probe and the commit only delay a feed, so they are
 * the step from reserved to feeding. */
proctype Life(byte e) {
  if
  :: G > 0
  :: d_step { G == 0 && may_begin -> begin_attempt() }
  fi;
  do
  :: d_step { edge[e].open -> abort_attempt() }
  :: d_step { edge[e].open && feasible -> swap() }
  :: d_step { takes_label -> peer[C].label = edge[e].fed - 1 }
  :: d_step { C == heir && in_use && peer[C].label < NEXT_TERM -> become_host() }
  :: d_step { is_newest && has_room -> grant() }
  :: d_step { slot_is(reserved) -> slot(P, C).state = feeding }
  :: d_step { slot_is(feeding) && has_news -> edge[e].fed = peer[P].label }
  :: d_step { edge[e].release && release_applies -> set_slot(draining) }
  :: d_step { may_lapse -> slot(P, C).state = free }
  od
}

/* ---- The races ---- */

/* At some moment, or never, c tries to move under p. */
inline may_try(c, p) {
  edge[edges].child = c;
  edge[edges].parent = p;
  run Life(edges);
  edges++
}

inline starts_under(c, p) {
  peer[c].parent = p;
  peer[c].generation = 1;
  peer[c].counter = 1;
  peer[c].label = peer[p].label - 1;
  slot(p, c).state = feeding;
  slot(p, c).generation = 1;
  edge[edges].generation = 1;
  edge[edges].fed = peer[p].label;
  may_try(c, p)
}

init {
  atomic {
    peer[0].label = FIRST_LABEL;
    starts_under(1, 0);
    starts_under(2, 0);
    if
    :: /* Two children want the one slot, and one of them asks twice and goes back. */
       starts_under(3, 0);
       may_try(2, 1); may_try(3, 1); may_try(2, 1); may_try(2, 0)
    :: /* Moves cross, with one peer trying a child of its sibling. */
       starts_under(3, 2);
       may_try(1, 3); may_try(2, 1); may_try(3, 1)
    :: /* An orphan asks two parents at once. */
       starts_under(3, 2);
       may_try(3, 0); may_try(3, 1)
    :: /* Three peers try a ring. */
       starts_under(3, 0);
       may_try(1, 2); may_try(2, 3); may_try(3, 1)
    :: /* A child leaves, its old parent follows it, and the child rolls back. */
       starts_under(3, 1);
       may_try(3, 0); may_try(1, 3); may_try(3, 1)
    :: /* The host changes, and the old host and a peer look for a way to the new one. */
       starts_under(3, 1);
       heir = 3;
       may_try(1, 3); may_try(0, 1); may_try(0, 2)
    fi;
    peer[0].label = NEXT_BEACON /* now on its way down, at any speed */
  }
}
