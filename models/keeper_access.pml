/* Three servers that hold the only seat, and a guest who runs altered software.
 *
 * Member 0 is the first host and a moderator, and member 1 is an honest guest. Member 2 is the pest.
 * It uses its own key, or a new one with the link. It asks for any term, builds on any entry that the
 * servers' checks allow, and cannot forge a signature. A step is one message that gets through, and
 * no host objects to a vote. Replacing the link is the same step as a kick, of whoever has the old one.
 *
 * Each WITHOUT_ switch takes one rule out, and must break a promise.
 */

#ifndef TERMS /* the highest, where member 0 hosts the first */
#define TERMS 3
#endif
#ifndef WRITES
#define WRITES 3
#endif

#ifdef WITHOUT_A_WRITE_NEEDS_A_CERTIFICATE
#define A_WRITE_NEEDS_A_CERTIFICATE 0
#else
#define A_WRITE_NEEDS_A_CERTIFICATE 1
#endif
#ifdef WITHOUT_A_TERM_BUILDS_ON_ITS_VOTERS_LOGS
#define A_TERM_BUILDS_ON_ITS_VOTERS_LOGS 0
#else
#define A_TERM_BUILDS_ON_ITS_VOTERS_LOGS 1
#endif
#ifdef WITHOUT_VOTES_GO_BY_THE_LIST
#define VOTES_GO_BY_THE_LIST 0
#else
#define VOTES_GO_BY_THE_LIST 1
#endif
#ifdef WITHOUT_READS_GO_BY_THE_LIST
#define READS_GO_BY_THE_LIST 0
#else
#define READS_GO_BY_THE_LIST 1
#endif
#ifdef WITHOUT_A_KICK_SHUTS_THE_LINK_OUT
#define A_KICK_SHUTS_THE_LINK_OUT 0
#else
#define A_KICK_SHUTS_THE_LINK_OUT 1
#endif
#ifdef WITHOUT_ONLY_A_MODERATOR_REMOVES_A_MODERATOR
#define ONLY_A_MODERATOR_REMOVES_A_MODERATOR 0
#else
#define ONLY_A_MODERATOR_REMOVES_A_MODERATOR 1
#endif

#define PEST 2
#define LINK 3
#define only(x) (1 << (x))
#define has(set, x) (((set) >> (x)) & 1)
#define contains(a, b) (((a) & (b)) == (b))
#define is_two(set) (has(set, 0) + has(set, 1) + has(set, 2) >= 2)

/* Entries are numbered as they are made, and a log is known by its last one. */
typedef Entry {
  byte prefix; /* the set of all entries up to it */
  byte rank;   /* 8 * term + position: the greater log is the newer */
  byte list;   /* who may read and stand: members, and LINK while the door is open */
  byte author
};
Entry entry[WRITES + 1];
byte made = 1, kicks; /* the set of entries that kick the pest */
#define term_of(e) (entry[e].rank / 8)
#define is_after_a_kick(e) (entry[e].prefix & kicks)

byte term[3], last[3]; /* the servers' */

/* Each vote is signed, and names the voter's log end. Two for one member are its certificate. */
typedef Ballot { byte votes[3], base[3] };
Ballot ballot[TERMS + 1];
#define is_elected(p, t) is_two(ballot[t].votes[p])

byte tip[2], stored[2]; /* an honest host's last entry, and the servers that have confirmed it */
byte acknowledged = 1;
hidden byte i;

#define lists(s, p) (has(entry[last[s]].list, p) || p == PEST && has(entry[last[s]].list, LINK))

#define VOTE(p, s, t) \
  :: d_step { \
       t <= TERMS && t > term[s] && !is_elected(p, t) && (lists(s, p) || !VOTES_GO_BY_THE_LIST) -> \
       term[s] = t; \
       ballot[t].votes[p] = ballot[t].votes[p] | only(s); \
       if :: entry[last[s]].rank > entry[ballot[t].base[p]].rank -> ballot[t].base[p] = last[s] :: else fi; \
       /* 1. Nobody is elected to follow its own acknowledged kick. */ \
       assert(!(p == PEST && is_elected(p, t) && (acknowledged & kicks & entry[ballot[t].base[p]].prefix))) \
     }

inline write(p, t, parent, new_list) {
  entry[made].prefix = entry[parent].prefix | only(made);
  entry[made].rank = 8 * t + entry[parent].rank % 8 + 1;
  entry[made].list = new_list;
  entry[made].author = p;
  made++
}

#define parent_for(p, t) (term_of(tip[p]) == t -> tip[p] : ballot[t].base[p])
#define may_write(p, t) (made <= WRITES && t <= TERMS && is_elected(p, t) && term_of(tip[p]) <= t)
#define shut_out (only(PEST) | A_KICK_SHUTS_THE_LINK_OUT * only(LINK))
#define HOST(p, t) \
  :: d_step { \
       may_write(p, t) -> \
       i = parent_for(p, t); tip[p] = made; stored[p] = 0; write(p, t, i, entry[i].list) \
     } \
  :: d_step { \
       may_write(p, t) && !is_after_a_kick(parent_for(p, t)) -> \
       i = parent_for(p, t); tip[p] = made; stored[p] = 0; kicks = kicks | only(made); \
       write(p, t, i, entry[i].list & ~shut_out) \
     }

/* Whatever the servers' checks let through. The pest may also write two entries for one position. */
#define passes(t, e) \
    (made <= WRITES && t <= TERMS && e < made && term_of(e) <= t && \
     (is_elected(PEST, t) || !A_WRITE_NEEDS_A_CERTIFICATE) && \
     (e == ballot[t].base[PEST] || term_of(e) == t && entry[e].author == PEST || \
      !A_TERM_BUILDS_ON_ITS_VOTERS_LOGS))
#define FORGE(t, e) \
  :: d_step { \
       passes(t, e) -> write(PEST, t, e, entry[e].list & ~(!ONLY_A_MODERATOR_REMOVES_A_MODERATOR)) \
     }

inline store(s, e) {
  last[s] = e;
  if :: term_of(e) > term[s] -> term[s] = term_of(e) :: else fi;
  /* 2. The moderator is never locked out. */
  assert(has(entry[e].list, 0))
}

#define SEND(p, s) \
  :: d_step { \
       tip[p] && term_of(tip[p]) >= term[s] && !has(stored[p], s) -> \
       store(s, tip[p]); \
       stored[p] = stored[p] | only(s); \
       if \
       :: is_two(stored[p]) -> \
          /* 3. All that honest hosts acknowledge lies on one line. */ \
          i = entry[tip[p]].prefix; \
          assert(contains(i, acknowledged) || contains(acknowledged, i)); \
          acknowledged = acknowledged | i \
       :: else \
       fi \
     }
/* Without certificates, a server goes by its own list. That fails, since one of them may lag. */
#define PUSH(s, e) \
  :: d_step { \
       e < made && entry[e].author == PEST && term_of(e) >= term[s] && entry[e].rank > entry[last[s]].rank && \
       (A_WRITE_NEEDS_A_CERTIFICATE || lists(s, PEST)) -> \
       store(s, e) \
     }
#define REPAIR(s, from) \
  :: d_step { entry[last[from]].rank > entry[last[s]].rank -> store(s, last[from]) }

/* 4. The pest reads nothing that follows its kick. */
#define READ(s) \
  :: d_step { \
       lists(s, PEST) || !READS_GO_BY_THE_LIST -> \
       assert(!is_after_a_kick(last[s]) || has(kicks, last[s])) \
     }

#define ASK(s, t) VOTE(1, s, t) VOTE(PEST, s, t)
#define SERVER(s) \
    ASK(s, 2) ASK(s, 3) ASK(s, 4) SEND(0, s) SEND(1, s) PUSH(s, 1) PUSH(s, 2) PUSH(s, 3) PUSH(s, 4) \
    REPAIR(s, (s + 1) % 3) REPAIR(s, (s + 2) % 3) READ(s)
#define TERM(t) HOST(1, t) FORGE(t, 0) FORGE(t, 1) FORGE(t, 2) FORGE(t, 3)

init {
  d_step {
    assert(TERMS <= 4 && WRITES <= 4);
    entry[0].prefix = 1;
    entry[0].rank = 8;
    entry[0].list = 15;
    ballot[1].votes[0] = 7;
    for (i : 0 .. 2) { term[i] = 1 }
    skip
  }
end:
  do SERVER(0) SERVER(1) SERVER(2) HOST(0, 1) TERM(2) TERM(3) TERM(4) od
}
