/* Change of host, with changes of voters, restarts and histories: the rules of src/core/log.
 *
 * A step is one message that gets through, so any loss and any partition is covered. An election is
 * one step, taken with any set of backers. There is no clock, since no promise rests on one, and the
 * rendezvous is taken to list nobody. Each WITHOUT_ switch takes one rule out, and must break a
 * promise. init lists the scenes, each with a budget of faults; every interleaving of each is searched.
 */

#define TERMS 4
#define only(p) (1 << (p))
#define has(set, p) (((set) >> (p)) & 1)
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))
#define majority(set) (size(set) / 2 + 1)
#define sole(set) (has(set, 1) + 2 * has(set, 2) + 3 * has(set, 3))

/* Every entry names a council. Entry 0 is the first one, and each term may add three. A log is a
 * set of entries, so the greater number is the more up-to-date log. */
#define first_of(t) (3 * (t) - 2)
typedef Entry {
  byte members;
  byte second_runs; /* the seats that belong to a run after a restart */
  byte third        /* named by a council of two that borders on one of three */
};
Entry entry[3 * TERMS + 1];

/* A history is named by the term that began it, and the first is 0. */
typedef History { byte parent; short base, committed = 1 };
History history[TERMS + 1];

typedef Peer { byte term, last, in_history; short log = 1 };
Peer peer[4];
byte restarted;
byte emptied; /* has lost its disk, and got no log since */

typedef Reign {
  byte leader; /* as a set: empty until somebody has won the term */
  byte last, commit;
  byte holding;  /* who is known to have stored entry `last` */
  byte of_history;
  bit leading
};
Reign reign[TERMS + 1];

/* The scene. */
byte everyone, terms, changes, restarts;
bit may_lose_a_disk, disk_to_lose, with_partial_copies;
bit loss_is_unseen; /* the disk is set back, and nobody can tell */
bit went_on_alone;  /* a sole voter has acknowledged, taken a new companion, or been restored */

hidden byte i, u, e, seats;

#ifdef WITHOUT_SEATS_TIED_TO_RUNS
#define seated(e) entry[e].members
#else
#define seated(e) (entry[e].members & ~(entry[e].second_runs ^ restarted))
#endif
#define is_majority(set, e) (size((set) & seated(e)) >= majority(entry[e].members))

/* Within a step of term t and peer p. */
#define R reign[t]
#define L peer[sole(R.leader)]
#define COUNCIL entry[R.last]

/* ---- The promises ---- */

#define contains(log, entries) (((log) & (entries)) == (entries))
#define COMMITTED history[R.of_history].committed
inline acknowledge(entries) {
  assert(contains(COMMITTED, entries) || contains(entries, COMMITTED));
  COMMITTED = COMMITTED | (entries)
}

/* No entry that any history has committed is overwritten. */
inline overwrite(with) {
  for (i : 0 .. TERMS) { assert(contains(with, peer[p].log & history[i].committed)) }
  peer[p].log = with
}

/* ---- The log ---- */

inline adopt_term(v) {
  u = peer[v].term;
  if
  :: u < t && reign[u].leader == only(v) -> reign[u].leading = 0; reign[u].holding = 0
  :: else
  fi;
  peer[v].term = t
}

/* A voter that is left alone acknowledges once its last companion has stored that. Where no disk
 * can be lost, it is the harder test to let it acknowledge at once. */
#define lone(e) (may_lose_a_disk && size(entry[e].members) == 1)
#define founded_alone (size(entry[0].members) == 1)
#ifdef WITHOUT_SECOND_COPY
#define held_back 0
#else
#define held_back \
    (lone(R.last) && !founded_alone && !(R.last > first_of(t) && contains(R.holding, entry[R.last - 1].members)))
#endif

inline count_copies() {
  if
  :: is_majority(R.holding, R.last) ->
     if :: !held_back -> acknowledge(L.log) :: else fi;
     R.commit = R.last
  :: else
  fi
}

inline append(new_members, new_second_runs, new_third) {
  R.last++;
  COUNCIL.members = new_members;
  COUNCIL.second_runs = (new_second_runs) & COUNCIL.members;
  COUNCIL.third = (size(COUNCIL.members) == 2 -> new_third : 0);
  R.holding = R.leader;
  L.last = R.last;
  L.log = L.log | only(R.last);
  count_copies()
}

/* Members without a seat get only what is committed. */
#define reaches (R.leading && peer[p].in_history == R.of_history && R.leader != only(p) && peer[p].term <= t && \
                 (has(seated(R.last), p) || R.commit == R.last))

inline copy_log() {
  adopt_term(p);
  emptied = emptied & ~only(p);
  overwrite(L.log);
  peer[p].last = R.last;
  R.holding = R.holding | only(p);
  count_copies()
}

/* The entries of earlier terms arrive, and the leader's own do not. */
#define inherited (L.log & (only(first_of(t)) - 1))
#define shares(v) contains(peer[v].log, inherited)

inline copy_inherited() {
  adopt_term(p);
  peer[p].log = inherited;
  for (i : 0 .. 3 * TERMS) { peer[p].last = (has(peer[p].log, i) -> i : peer[p].last) }
#ifdef WITHOUT_COMMITTING_ONLY_OWN_TERM
  seats = shares(0) | shares(1) << 1 | shares(2) << 2 | shares(3) << 3;
  if :: is_majority(seats, R.last) -> acknowledge(inherited) :: else fi
#endif
}

/* ---- Histories ---- */

#ifdef WITHOUT_FOLLOWING_ONLY_WITH_NOTHING_TO_LOSE
#define fits 1
#else
#define fits (peer[p].log <= history[t].base)
#endif
#define may_follow (R.of_history == t && peer[p].in_history == history[t].parent && fits)

/* The leader of one or two voters may have gone on with no other disk knowing of it, so once it has
 * restarted it begins a history. resuming.pml has the mark by which an old folder is told. */
#define last_leader (peer[p].last == 0 -> entry[0].members : reign[(peer[p].last + 2) / 3].leader)
#define unproven(set) (size(entry[peer[p].last].members) <= 2 && !is_majority(set, peer[p].last) && \
                       !(last_leader == only(p) && has(seated(peer[p].last), p)))

/* Only an unseen loss, by a voter that had gone on alone, may cost a new history anything. */
inline enter_history(backers) {
  R.of_history = peer[p].in_history;
#ifndef WITHOUT_A_NEW_HISTORY_FOR_UNPROVEN_DISKS
  if
  :: unproven(backers) ->
     history[t].parent = R.of_history;
     history[t].base = peer[p].log;
     history[t].committed =
         COMMITTED & (loss_is_unseen && !disk_to_lose && went_on_alone -> peer[p].log : COMMITTED);
     R.of_history = t;
     peer[p].in_history = t
  :: else
  fi
#endif
}

/* ---- Elections ---- */

#define may_vote(v) (peer[v].term < t && peer[v].in_history == peer[p].in_history)
#ifdef WITHOUT_VOTES_ONLY_FOR_A_LOG_AS_GOOD
#define backs(v) may_vote(v)
#else
#define backs(v) (may_vote(v) && peer[v].log <= peer[p].log)
#endif
#ifdef WITHOUT_THIRD_FOR_A_COUNCIL_OF_TWO
#define electors entry[peer[p].last].members
#else
#define electors (entry[peer[p].last].members | entry[peer[p].last].third)
#endif
#ifdef WITHOUT_ONE_MORE_DISK_THAN_A_MAJORITY
#define disks_needed majority(entry[peer[p].last].members)
#else
#define disks_needed (majority(entry[peer[p].last].members) + 1)
#endif
/* The leader of two may have gone on alone, so no other may count disks. */
#ifdef WITHOUT_ONLY_THE_LAST_WRITER_OF_A_SMALL_COUNCIL
#define refused 0
#else
#define wrote_last (!has(emptied, p) && (peer[p].last == 0 -> p == 0 : last_leader == only(p)))
#define refused (size(entry[peer[p].last].members) <= 2 && !wrote_last)
#endif
#define willing (electors & (backs(0) | backs(1) << 1 | backs(2) << 2 | backs(3) << 3))
/* Two histories may each have a term of one number. That is left out, as no message passes between. */
#define is_anothers (R.leader && (unproven(0) || R.of_history != peer[p].in_history))
/* The peers start alike, so peer 0 may as well be first. */
/* A term that one disk alone knows of is forgotten with that disk, so none is begun before then. */
#define holds_own_history (peer[p].log > history[peer[p].in_history].base)
#define may_stand (!is_anothers && holds_own_history && (t == 1 -> p == 0 : reign[t - 1].leader) && has(willing, p) && \
                   !(disk_to_lose && lone(peer[p].last) && (t > 1 || restarted)))
#define elects(set) \
    (is_majority(set, peer[p].last) && !((set) & ~only(p) & ~seated(peer[p].last)) || \
     !refused && ((set) == electors || size(set) >= disks_needed))

inline win(backers) {
  enter_history(backers);
  assert(!R.leader && contains(peer[p].log, COMMITTED));
  for (i : 0 .. 3) {
    if :: has(backers, i) -> adopt_term(i) :: else fi
  }
  R.leader = only(p);
  R.leading = 1;
  R.last = first_of(t) - 1;
  e = peer[p].last;
  append(entry[e].members | only(p), entry[e].second_runs | backers & restarted, entry[e].third)
}

/* ---- Changes of voters ---- */

#ifdef WITHOUT_OWN_ENTRY_BEFORE_A_CHANGE
#define established 1
#else
#define established (R.commit > 0)
#endif
#ifdef WITHOUT_ONE_CHANGE_AT_A_TIME
#define in_turn 1
#else
#define undoes ((COUNCIL.members ^ only(p)) == entry[R.commit].members && \
                has(entry[R.commit].second_runs, p) == has(restarted, p))
#define in_turn (R.commit == R.last || R.last == first_of(t) || undoes)
#endif
#define may_change (changes > 0 && t < terms && R.leading && R.leader != only(p) && R.last < first_of(t) + 2 && \
                    established && in_turn)

inline change_seat() {
  changes--;
  e = R.last;
  went_on_alone = went_on_alone || lone(e) && (founded_alone || !has(entry[e - 1].members, p));
  seats = entry[e].second_runs & ~only(p) | restarted & only(p);
  if
  :: size(COUNCIL.members) == 2 && !has(COUNCIL.members | COUNCIL.third, p) ->
     append(entry[e].members, seats, only(p))
  :: else ->
     append(entry[e].members ^ only(p), seats, only(p))
  fi
}

/* ---- Restarts ---- */

#define may_restart (t == 1 && restarts > 0 && !has(restarted, p))

inline restart() {
  restarts--;
  restarted = restarted | only(p);
  for (u : 1 .. TERMS) {
    if
    :: reign[u].leader == only(p) -> reign[u].leading = 0; reign[u].holding = 0
    :: else
    fi
  }
}

inline lose_disk() {
  disk_to_lose = 0;
  emptied = (loss_is_unseen -> 0 : only(p));
  peer[p].term = 0;
  peer[p].last = 0;
  peer[p].in_history = 0;
  peer[p].log = 1
}

/* The machine is restored to just before its last entry, which was not the first of a term. */
#define may_set_back (disk_to_lose && loss_is_unseen && peer[p].last > 0 && peer[p].last % 3 != 1)
inline set_back() {
  disk_to_lose = 0;
  peer[p].log = peer[p].log & ~only(peer[p].last);
  peer[p].last--;
  went_on_alone = went_on_alone || lone(peer[p].last)
}

#define pick(set) :: contains(willing, set) && has(set, p) -> chosen = set
byte chosen;

proctype steps(byte t, p) {
  do
  :: atomic {
       may_stand ->
       if
       pick(1) pick(2) pick(3) pick(4) pick(5) pick(6) pick(7) pick(8)
       pick(9) pick(10) pick(11) pick(12) pick(13) pick(14) pick(15)
       fi;
       d_step {
         if :: elects(chosen) -> win(chosen) :: else fi;
         chosen = 0
       }
     }
  :: d_step { reaches -> copy_log(); skip }
  :: d_step { with_partial_copies && reaches && !shares(p) -> copy_inherited(); skip }
  :: d_step { may_change -> change_seat(); skip }
  :: d_step { may_follow -> peer[p].in_history = t }
  :: d_step { may_restart -> restart(); skip }
  :: d_step { may_restart && disk_to_lose -> restart(); lose_disk() }
  :: d_step { may_restart && may_set_back -> restart(); set_back() }
  od
}

inline scene(peers, voters, most_terms, most_changes, most_restarts) {
  everyone = peers;
  entry[0].members = only(voters) - 1;
  terms = most_terms;
  changes = most_changes;
  restarts = most_restarts
}

init {
  byte t, p;
  atomic {
    if
    /* Leaders take turns, and their entries arrive in part. */
    :: scene(3, 3, 4, 0, 0); with_partial_copies = 1
    /* Power cuts, with one disk lost. */
    :: scene(3, 3, 2, 1, 3); may_lose_a_disk = 1
    :: scene(3, 2, 2, 2, 3); may_lose_a_disk = 1
    :: scene(3, 3, 2, 1, 3); may_lose_a_disk = 1; loss_is_unseen = 1
    :: scene(3, 2, 2, 2, 3); may_lose_a_disk = 1; loss_is_unseen = 1
    /* A founder's disk goes back to when it was alone. */
    :: scene(3, 1, 2, 2, 3); may_lose_a_disk = 1; loss_is_unseen = 1; went_on_alone = 1
    /* Restarts and changes of voters. */
    :: scene(4, 3, 2, 2, 2)
    :: scene(3, 3, 3, 2, 0)
    /* Rival leaders change the council. */
    :: scene(4, 4, 3, 2, 0)
    fi;
    disk_to_lose = may_lose_a_disk;
    for (t : 1 .. terms) {
      for (p : 0 .. everyone - 1) { run steps(t, p) }
    }
  }
}
