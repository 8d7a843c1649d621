/* A council whose seats pass between three members and the keeper.
 *
 * A step is one message that gets through, or one fault. Anyone may sit out any step, so there is
 * no clock. A log travels whole, and every entry names a council. The keeper is one party here,
 * except that a write may reach only one of its servers, where a later quorum may or may not find it.
 *
 * The keeper's log can only grow, so it must never hold an entry that a later host lacks.
 * Each WITHOUT_ switch takes one rule out, and must break a promise.
 */

#ifndef ELECTIONS
#define ELECTIONS 2
#endif
#ifndef WRITES /* chat lines and changes of seats, besides each winner's first entry */
#define WRITES 2
#endif
#ifndef STEPS /* elections, writes and faults together */
#define STEPS 4
#endif

#ifdef WITHOUT_A_JOINT_COUNCIL_BETWEEN
#define A_JOINT_COUNCIL_BETWEEN 0
#else
#define A_JOINT_COUNCIL_BETWEEN 1
#endif
#ifdef WITHOUT_THE_KEEPER_GETS_ONLY_WHAT_IT_COMMITS
#define THE_KEEPER_GETS_ONLY_WHAT_IT_COMMITS 0
#else
#define THE_KEEPER_GETS_ONLY_WHAT_IT_COMMITS 1
#endif
#ifdef WITHOUT_THE_KEEPERS_VOTE_IS_WRITTEN_BACK
#define THE_KEEPERS_VOTE_IS_WRITTEN_BACK 0
#else
#define THE_KEEPERS_VOTE_IS_WRITTEN_BACK 1
#endif
#ifdef WITHOUT_A_HOST_CLAIMS_ONLY_ITS_OWN_TERM
#define A_HOST_CLAIMS_ONLY_ITS_OWN_TERM 0
#else
#define A_HOST_CLAIMS_ONLY_ITS_OWN_TERM 1
#endif
#ifdef WITHOUT_TWO_FOLDERS_NEED_THE_THIRD_AND_THE_KEEPER
#define TWO_FOLDERS_NEED_THE_THIRD_AND_THE_KEEPER 0
#else
#define TWO_FOLDERS_NEED_THE_THIRD_AND_THE_KEEPER 1
#endif
#ifdef WITHOUT_A_READ_MUST_BE_NEWER
#define A_READ_MUST_BE_NEWER 0
#else
#define A_READ_MUST_BE_NEWER 1
#endif
#ifdef WITHOUT_A_SEAT_BELONGS_TO_ONE_RUN
#define A_SEAT_BELONGS_TO_ONE_RUN 0
#else
#define A_SEAT_BELONGS_TO_ONE_RUN 1
#endif
#ifdef WITHOUT_ONE_MORE_FOLDER_THAN_A_MAJORITY
#define ONE_MORE_FOLDER_THAN_A_MAJORITY 0
#else
#define ONE_MORE_FOLDER_THAN_A_MAJORITY 1
#endif
#ifdef WITHOUT_A_FOLDERS_RUN_PRECEDES_THE_VOTES
#define A_FOLDERS_RUN_PRECEDES_THE_VOTES 0
#else
#define A_FOLDERS_RUN_PRECEDES_THE_VOTES 1
#endif
#ifdef WITHOUT_A_MAJORITY_IS_JOINT_BEFORE_CEDING
#define A_MAJORITY_IS_JOINT_BEFORE_CEDING 0
#else
#define A_MAJORITY_IS_JOINT_BEFORE_CEDING 1
#endif

#define KEEPER 8
#define JOINT 16 /* the keeper must agree, besides a majority of the seats */
#define CEDED 32 /* of a joint council: the keeper alone may agree */
#define only(x) (1 << (x))
#define has(set, x) (((set) >> (x)) & 1)
#define size(s) (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3))
#define contains(a, b) (((a) & (b)) == (b))

/* Entries are numbered as they are made, and a log is known by its last one. */
typedef Entry {
  byte prefix; /* the set of all entries up to it */
  byte rank;   /* 8 * term + position: the greater log is the newer */
  byte seats;
  byte held    /* the seats whose run still exists */
};
Entry entry[8];
byte made = 2;
#define holds(a, b) has(entry[a].prefix, b)

#define CLAIMANT 1 /* it has the keeper's vote, and has yet to write that back */
#define CANDIDATE 2
#define HOST 3
typedef Member {
  byte term, last, role, commit, base;
  byte tally;  /* who has voted for it, or has stored its last entry */
  byte late;   /* who has restarted since its first vote, and so may have forgotten a later term */
  byte folders /* who has voted from a folder, in a later run */
};
Member member[3];
#define NOW(p) entry[member[p].last]

byte keeper_term = 1, kept = 1, stray; /* `stray` is on one server only, or is 0 */
byte writer;                           /* the member whom the keeper has certified, or 3 */
byte newest = 1, last_won = 1, acknowledged = 3;
byte elections = ELECTIONS, writes = WRITES, steps = STEPS;
bit may_fail = 1;
hidden byte i, set;

#define keeper_agrees(p, who) (!(NOW(p).seats & JOINT) || ((who) & KEEPER))
#define is_majority(p, who) (2 * size((who) & NOW(p).seats) > size(NOW(p).seats))
#define is_ceded(p) (NOW(p).seats & CEDED)
#define is_quorum(p, who) ((is_majority(p, who) || is_ceded(p)) && keeper_agrees(p, who))
#define voters(p) (member[p].tally | member[p].folders)
#define has_folders(p) (keeper_agrees(p, voters(p)) && (size(NOW(p).seats) == 2 -> \
    contains(voters(p), (TWO_FOLDERS_NEED_THE_THIRD_AND_THE_KEEPER -> 15 : NOW(p).seats & 7)) : \
    size(voters(p) & NOW(p).seats) > size(NOW(p).seats) / 2 + ONE_MORE_FOLDER_THAN_A_MAJORITY))

inline step_down(p) {
  member[p].role = 0; member[p].commit = 0; member[p].base = 0;
  member[p].tally = 0; member[p].folders = 0; member[p].late = 0;
  if :: writer == p -> writer = 3 :: else fi
}

inline count(p, seat) {
  if
  :: (NOW(p).held | KEEPER) & (seat) -> member[p].tally = member[p].tally | (seat)
  :: else ->
     member[p].folders = member[p].folders | (member[p].role == HOST -> 0 : (seat) & ~member[p].late)
  fi;
  if
  :: member[p].role == HOST && is_quorum(p, member[p].tally) ->
     member[p].commit = member[p].last;
     /* 1. All that is acknowledged lies on one line: nothing is lost, and no index is used twice. */
     assert(contains(NOW(p).prefix, acknowledged) || contains(acknowledged, NOW(p).prefix));
     acknowledged = acknowledged | NOW(p).prefix
  :: else
  fi
}

inline write(p, new_seats, new_held) {
  entry[made].prefix = NOW(p).prefix | only(made);
  entry[made].rank = 8 * member[p].term + NOW(p).rank % 8 + 1;
  entry[made].seats = new_seats;
  entry[made].held = (new_held) & entry[made].seats & 7;
  member[p].last = made;
  made++;
  member[p].tally = 0;
  member[p].folders = 0;
  count(p, only(p))
}

/* ---- Elections ---- */

#define may_stand(p, step) (elections && steps && newest + step > member[p].term)
inline stand(p, step) {
  elections--; steps--; step_down(p); newest = newest + step; member[p].term = newest
}

#define STAND(p, step) \
  :: d_step { \
       may_stand(p, step) && has(NOW(p).seats, p) -> \
       stand(p, step); member[p].role = CANDIDATE; count(p, only(p)) \
     }

/* The keeper votes first, and its vote brings its log. A log of the keeper's own council is cut
 * back to that, and any other keeps what it has beyond it. */
#define ASK_KEEPER(p, step, found) \
  :: d_step { \
       may_stand(p, step) && found && newest + step > keeper_term -> \
       stand(p, step); keeper_term = newest; writer = p; \
       if \
       :: !holds(member[p].last, found) || entry[found].seats == KEEPER -> member[p].last = found \
       :: else \
       fi; \
       if \
       :: NOW(p).seats != KEEPER && THE_KEEPERS_VOTE_IS_WRITTEN_BACK -> \
          member[p].role = CLAIMANT; member[p].base = found \
       :: else -> member[p].role = CANDIDATE; count(p, KEEPER); count(p, only(p)) \
       fi \
     }
#define WRITE_BACK(p) \
  :: d_step { \
       member[p].role == CLAIMANT && writer == p && has(NOW(p).seats, p) -> \
       kept = member[p].base; stray = 0; member[p].base = 0; \
       member[p].role = CANDIDATE; count(p, KEEPER); count(p, only(p)) \
     }

#define VOTE(p, n) \
  :: d_step { \
       member[p].role == CANDIDATE && (has(NOW(p).seats, n) || size(NOW(p).seats) == 2) && \
       member[n].term < member[p].term && NOW(n).rank <= NOW(p).rank -> \
       step_down(n); member[n].term = member[p].term; count(p, only(n)) \
     }

/* A winner by folders seats the runs that voted. */
#define WIN(p) \
  :: d_step { \
       member[p].role == CANDIDATE && (is_quorum(p, member[p].tally) || has_folders(p)) -> \
       set = NOW(p).held | (is_quorum(p, member[p].tally) -> 0 : member[p].folders); \
       last_won = (member[p].term > last_won -> member[p].term : last_won); \
       member[p].role = HOST; write(p, NOW(p).seats, set) \
     }

/* ---- A host's writes ---- */

/* A host whom members alone elected asks for the keeper's vote afterwards. */
#define CLAIM(p, found) \
  :: d_step { \
       member[p].role == HOST && writer != p && found && \
       (member[p].term > keeper_term || !A_HOST_CLAIMS_ONLY_ITS_OWN_TERM) -> \
       keeper_term = (member[p].term > keeper_term -> member[p].term : keeper_term); \
       /* 2. The latest host can always go on from the keeper's log. */ \
       assert(holds(member[p].last, found) || member[p].term < last_won); \
       writer = (holds(member[p].last, found) -> p : 3) \
     }

#define SEND(p, n) \
  :: d_step { \
       member[p].role == HOST && n != p && has(NOW(p).held, n) && member[n].term <= member[p].term -> \
       step_down(n); member[n].term = member[p].term; member[n].last = member[p].last; count(p, only(n)) \
     }

#define may_send(p) (member[p].role == HOST && writer == p && kept != member[p].last && \
    (is_quorum(p, member[p].tally | KEEPER) || !THE_KEEPER_GETS_ONLY_WHAT_IT_COMMITS))
#define SEND_KEEPER(p) \
  :: d_step { may_send(p) -> kept = member[p].last; stray = 0; count(p, KEEPER) } \
  :: d_step { may_send(p) -> stray = member[p].last }

#define may_write(p) (member[p].role == HOST && writes && steps)
#define may_reseat(p) (may_write(p) && member[p].commit == member[p].last)
#define is_plain(p) (NOW(p).seats != KEEPER && !(NOW(p).seats & JOINT))
#define PROPOSE(p, guard, seats, held) :: d_step { guard -> writes--; steps--; write(p, seats, held) }
#define BETWEEN (A_JOINT_COUNCIL_BETWEEN -> JOINT : 0)
#define RESEAT(p, n) \
  PROPOSE(p, may_reseat(p) && is_plain(p) && n != p && size((NOW(p).seats ^ only(n)) & 7) >= 2, \
          NOW(p).seats ^ only(n), NOW(p).held | only(n))
#define TAKE_FROM_KEEPER(p, next) \
  PROPOSE(p, may_reseat(p) && NOW(p).seats == KEEPER && has(next, p), (next) | BETWEEN, next)
#define WRITE(p) \
  PROPOSE(p, may_write(p), NOW(p).seats, NOW(p).held) \
  RESEAT(p, 0) RESEAT(p, 1) RESEAT(p, 2) RESEAT(p, 3) \
  TAKE_FROM_KEEPER(p, 7) TAKE_FROM_KEEPER(p, only(p) | only((p + 1) % 3) | KEEPER) \
  PROPOSE(p, may_reseat(p) && NOW(p).seats != KEEPER && !is_ceded(p), NOW(p).seats ^ JOINT, NOW(p).held) \
  PROPOSE(p, may_reseat(p) && (NOW(p).seats & JOINT) == BETWEEN, KEEPER, 0) \
  PROPOSE(p, may_write(p) && (NOW(p).seats & JOINT) && \
          (is_majority(p, member[p].tally) || !A_MAJORITY_IS_JOINT_BEFORE_CEDING), \
          NOW(p).seats | CEDED, NOW(p).held) \
  /* It undoes a change that does not commit. */ \
  PROPOSE(p, may_write(p) && member[p].commit && !is_ceded(p), \
          entry[member[p].commit].seats, entry[member[p].commit].held)

/* ---- Reads and faults. A scene has one of these. ---- */

#define READ(p, found) \
  :: d_step { \
       may_fail && steps && member[p].role != HOST && found && found < made && \
       !holds(member[p].last, found) && (entry[found].rank > NOW(p).rank || !A_READ_MUST_BE_NEWER) -> \
       may_fail = 0; steps--; step_down(p); member[p].last = found; \
       if :: entry[found].rank / 8 > member[p].term -> member[p].term = entry[found].rank / 8 :: else fi \
     }

inline restart(who) {
  may_fail = 0; steps--;
  for (i : 1 .. made - 1) { entry[i].held = entry[i].held & ~(A_SEAT_BELONGS_TO_ONE_RUN -> who : 0) }
  for (i : 0 .. 2) {
    if
    :: has(who, i) -> step_down(i)
    :: else -> member[i].late = (member[i].role == CANDIDATE && A_FOLDERS_RUN_PRECEDES_THE_VOTES -> who : 0)
    fi
  }
}

/* One member, or all three, restart. That one's folder is as it was at the beginning. */
#define CRASH(p, who) \
  :: d_step { may_fail && steps -> restart(who); member[p].last = 1; member[p].term = 1 }

#define TOWARDS(p, n) VOTE(p, n) SEND(p, n)
#define MEMBER(p) \
    STAND(p, 0) STAND(p, 1) WRITE_BACK(p) WIN(p) WRITE(p) SEND_KEEPER(p) \
    ASK_KEEPER(p, 0, kept) ASK_KEEPER(p, 1, kept) ASK_KEEPER(p, 0, stray) ASK_KEEPER(p, 1, stray) \
    CLAIM(p, kept) CLAIM(p, stray) TOWARDS(p, 0) TOWARDS(p, 1) TOWARDS(p, 2) \
    READ(p, 2) READ(p, 3) READ(p, 4) CRASH(p, only(p)) CRASH(p, 7)

/* Member 0 hosts, and everyone has the first entry. It names each kind of council in turn. */
init {
  if
  :: entry[1].seats = KEEPER
  :: entry[1].seats = 3 | KEEPER
  :: entry[1].seats = 3 | KEEPER | JOINT
  :: entry[1].seats = 7 | KEEPER
  :: entry[1].seats = 7 | JOINT
  :: entry[1].seats = 7
  fi;
  d_step {
    entry[1].prefix = 3;
    entry[1].rank = 8 + 1;
    entry[1].held = entry[1].seats & 7;
    for (i : 0 .. 2) { member[i].term = 1; member[i].last = 1 }
    member[0].role = HOST;
    member[0].commit = 1
  }
end:
  do MEMBER(0) MEMBER(1) MEMBER(2) od
}
