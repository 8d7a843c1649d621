/* Three servers that follow each other's journals from cursors: partner.cpp, record.cpp and
 * server.cpp in src/core/keeper/server.
 *
 * A step is one message that gets through, or one fault, so every loss and split is covered. A
 * reply stays counted when its sender crashes. Host 0 holds term 1, hosts 1 and 2 stand, and each
 * writes one entry. A cursor is modelled by what it leaves unread. One disk is bad at a time.
 *
 * Each WITHOUT_ switch takes one rule out, and must break a promise. init lists the scenes.
 */

#ifdef WITHOUT_AGREEING_RUNS
#define AGREEING_RUNS 0
#else
#define AGREEING_RUNS 1
#endif
#ifdef WITHOUT_CATCHING_UP_WITH_BOTH
#define CATCHING_UP_WITH_BOTH 0
#else
#define CATCHING_UP_WITH_BOTH 1
#endif
#ifdef WITHOUT_TAKING_UP_TERMS_AT_A_START
#define TAKING_UP_TERMS_AT_A_START 0
#else
#define TAKING_UP_TERMS_AT_A_START 1
#endif
#ifdef WITHOUT_NOTING_TERMS_HEARD
#define NOTING_TERMS_HEARD 0
#else
#define NOTING_TERMS_HEARD 1
#endif
#ifdef WITHOUT_CURSORS_ON_THE_SAME_DISK
#define CURSORS_ON_THE_SAME_DISK 0
#else
#define CURSORS_ON_THE_SAME_DISK 1
#endif
#ifdef WITHOUT_CURSORS_THAT_NAME_RUNS
#define CURSORS_THAT_NAME_RUNS 0
#else
#define CURSORS_THAT_NAME_RUNS 1
#endif
#ifdef WITHOUT_A_BASE_REPLACING_ONLY_OLDER_LOGS
#define A_BASE_REPLACING_ONLY_OLDER_LOGS 0
#else
#define A_BASE_REPLACING_ONLY_OLDER_LOGS 1
#endif
#ifdef WITHOUT_A_PARTNER_THAT_SAW_FURTHER
#define A_PARTNER_THAT_SAW_FURTHER 0
#else
#define A_PARTNER_THAT_SAW_FURTHER 1
#endif
#ifdef WITHOUT_A_DOUBT_THAT_OUTLASTS_A_RESTART
#define A_DOUBT_THAT_OUTLASTS_A_RESTART 0
#else
#define A_DOUBT_THAT_OUTLASTS_A_RESTART 1
#endif

#define only(x) (1 << (x))
#define has(set, x) (((set) >> (x)) & 1)
#define contains(a, b) (((a) & (b)) == (b))
#define others(s) (7 - only(s))
#define run_of(s) (3 << 2 * (s))

/* Host h writes entry h + 1, and 0 is the log that all begin with. A log is known by its last. */
typedef Host { byte said[3], tip[3]; bit elected, done };
Host host[3];
byte terms[4], bases[4], prefixes[4] = 1;
#define term_of(e) terms[e]
#define base_of(e) bases[e]
#define prefix(e) prefixes[e]

typedef Disk {
  byte last, promised, heard;
  byte certified; /* the entry of the newest host that has shown its certificate */
  byte unread;    /* the partners whose journals have rows beyond its cursors */
  byte passed;    /* those whose next rows its cursors are already past */
  bit doubted
};
Disk disk[3], backup;
typedef Memory { byte runs, awaited; bit attested };
Memory memory[3];
#define serves(s) (!memory[s].awaited || memory[s].attested)

byte backed_up = 3, bad = 3; /* a server, or 3 */
byte acknowledged = 1;

/* The scene, and what is left of its budget. */
byte bad_disks, restarts;
bit may_attest, has_faults = 1, votes_late;
#ifndef LATE /* -DLATE=0 lets hosts stand between the faults of every scene, which takes minutes */
#define LATE 1
#endif
hidden byte i, j, mine;

inline copy(into, source) {
  into.last = source.last; into.promised = source.promised; into.heard = source.heard;
  into.certified = source.certified; into.unread = source.unread; into.passed = source.passed;
  into.doubted = source.doubted
}
inline clear(d) {
  d.last = 0; d.promised = 0; d.heard = 0; d.certified = 0; d.unread = 0; d.passed = 0; d.doubted = 0
}
#define raise(x, y) x = ((y) > x -> (y) : x)

inline add_row(s) {
  for (i : 0 .. 2) { disk[i].unread = disk[i].unread | only(s) & others(i) & ~disk[i].passed }
  if
  :: backed_up < 3 -> backup.unread = backup.unread | only(s) & others(backed_up) & ~backup.passed
  :: else
  fi
}

/* Sets j to a server whose reply counts with this one, or to 3. */
inline count(h, s) {
  mine = 64 | memory[s].runs;
  j = 3;
  for (i : 0 .. 2) {
    if
    :: i != s && host[h].said[i] &&
       (!AGREEING_RUNS || !((host[h].said[i] ^ mine) & (run_of(i) | run_of(s)))) -> j = i
    :: else
    fi
  }
  host[h].said[s] = mine
}
inline forget_replies(h) { for (i : 0 .. 2) { host[h].said[i] = 0; host[h].tip[i] = 0 } skip }

#define VOTE(h, s) \
  :: d_step { \
       terms[h + 1] > disk[s].promised && !host[h].elected && serves(s) && \
       !(votes_late && bad_disks + restarts) -> \
       disk[s].promised = terms[h + 1]; add_row(s); \
       host[h].tip[s] = disk[s].last; count(h, s); \
       if \
       :: j < 3 -> \
          /* 1. A term has one host. */ \
          assert(!host[3 - h].elected || terms[4 - h] != terms[h + 1]); \
          bases[h + 1] = (term_of(host[h].tip[j]) > term_of(disk[s].last) -> host[h].tip[j] : disk[s].last); \
          prefixes[h + 1] = prefix(bases[h + 1]) | only(h + 1); \
          host[h].elected = 1; forget_replies(h) \
       :: else \
       fi \
     }

#define holds(s, e) has(prefix(disk[s].last), e)
/* A server that lacks the base takes only the certificate. */
#define WRITE(h, s) \
  :: d_step { \
       host[h].elected && !host[h].done && serves(s) && terms[h + 1] >= disk[s].promised -> \
       if \
       :: disk[s].certified != h + 1 || holds(s, bases[h + 1]) && disk[s].last != h + 1 -> add_row(s) \
       :: else \
       fi; \
       disk[s].promised = terms[h + 1]; disk[s].certified = h + 1; \
       if \
       :: holds(s, bases[h + 1]) -> disk[s].last = h + 1; count(h, s) \
       :: else -> j = 3 \
       fi; \
       if \
       :: j < 3 -> \
          /* 2. All that is acknowledged lies on one line. */ \
          assert(contains(prefix(h + 1), acknowledged) || contains(acknowledged, prefix(h + 1))); \
          acknowledged = acknowledged | prefix(h + 1); host[h].done = 1; forget_replies(h) \
       :: else \
       fi \
     }

#define is_older(s, e) (term_of(e) < term_of(disk[s].certified))
#define awaits_base(s) (is_older(s, disk[s].last) && !holds(s, base_of(disk[s].certified)))
#define wants(s, e) (term_of(e) > term_of(disk[s].last) && (!is_older(s, e) || awaits_base(s)))
#define take(s, e) disk[s].last = e; raise(disk[s].promised, term_of(disk[s].last)); add_row(s)

/* The base may replace a log that ranks higher. */
#define FETCH_BASE(s, t) \
  :: d_step { \
       disk[s].certified && holds(t, base_of(disk[s].certified)) && \
       (awaits_base(s) || !A_BASE_REPLACING_ONLY_OLDER_LOGS && disk[s].last != base_of(disk[s].certified)) -> \
       take(s, base_of(disk[s].certified)) \
     }

/* Server s reads t's journal to its end. Each has noted the other's run by then. */
#define FOLLOW(s, t) \
  :: d_step { \
       has(disk[s].unread | memory[s].awaited, t) -> \
       memory[t].runs = memory[t].runs & ~run_of(s) | memory[s].runs & run_of(s); \
       memory[s].runs = memory[s].runs & ~run_of(t) | memory[t].runs & run_of(t); \
       if \
       :: !has(disk[s].unread, t) \
       :: else -> \
          if \
          :: disk[t].promised > disk[s].promised && has(memory[s].awaited, t) && TAKING_UP_TERMS_AT_A_START -> \
             disk[s].promised = disk[t].promised; add_row(s) \
          :: else \
          fi; \
          if \
          :: disk[t].promised > disk[s].promised && disk[t].promised > disk[s].heard && NOTING_TERMS_HEARD && bad_disks + restarts -> \
             disk[s].heard = disk[t].promised; add_row(s) \
          :: else \
          fi; \
          if :: wants(s, disk[t].last) -> take(s, disk[t].last) :: else fi \
       fi; \
       disk[s].unread = disk[s].unread & ~(has_faults * only(t)); \
       memory[s].awaited = (CATCHING_UP_WITH_BOTH -> memory[s].awaited & ~only(t) : 0); \
       if \
       :: !memory[s].awaited -> \
          memory[s].attested = 0; disk[s].doubted = 0; \
          if :: bad == s -> bad = 3 :: else fi \
       :: else \
       fi \
     }

inline start(n) {
  memory[n].runs = (memory[n].runs & run_of(n)) + only(2 * n);
  memory[n].awaited = others(n);
  memory[n].attested = 0;
  raise(disk[n].promised, disk[n].heard)
}

#define RESTART(s) \
  :: d_step { \
       restarts -> restarts--; start(s); disk[s].doubted = disk[s].doubted && A_DOUBT_THAT_OUTLASTS_A_RESTART \
     }

/* The backup may be an empty disk's. A partner has seen the disk further on, and says so. */
#define PUT_BACK(s, is_empty) \
  :: d_step { \
       backed_up == s && bad == 3 -> \
       bad_disks--; bad = s; backed_up = 3; \
       if :: is_empty -> clear(backup); backup.unread = others(s) :: else fi; \
       if :: CURSORS_ON_THE_SAME_DISK :: else -> backup.unread = disk[s].unread fi; \
       copy(disk[s], backup); clear(backup); \
       disk[s].doubted = A_PARTNER_THAT_SAW_FURTHER; \
       for (i : 0 .. 2) { \
         if \
         :: CURSORS_THAT_NAME_RUNS -> disk[i].unread = disk[i].unread | only(s) & others(i) \
         :: else -> disk[i].passed = disk[i].passed | only(s) & others(i) \
         fi \
       } \
       start(s) \
     }

#define ATTEST(s) \
  :: d_step { \
       may_attest && !serves(s) && memory[s].awaited != others(s) && !disk[s].doubted -> memory[s].attested = 1 \
     }

#define PAIR(s, t) FOLLOW(s, t) FETCH_BASE(s, t)
#define SERVER(s) VOTE(1, s) VOTE(2, s) WRITE(0, s) WRITE(1, s) WRITE(2, s) ATTEST(s)

init {
  atomic {
    for (i : 0 .. 2) { disk[i].promised = 1; disk[i].certified = 1 }
    terms[1] = 1; prefixes[1] = 3; host[0].elected = 1; terms[2] = 2;
    if
    /* Two stand for one term, and a disk is put back. */
    :: host[0].done = 1; terms[3] = 2; bad_disks = 1
    /* Three terms, so that a base may rank below another log. */
    :: terms[3] = 3; has_faults = 0; for (i : 0 .. 2) { disk[i].passed = 7; disk[i].unread = others(i) }
    /* A bad disk, a restart and a silent partner. */
    :: bad_disks = 1; restarts = 1; may_attest = 1; votes_late = LATE
    /* Two disks are put back, one after the other. */
    :: bad_disks = 2; votes_late = LATE
    fi
  }
end:
  do
  SERVER(0) SERVER(1) SERVER(2) PAIR(0, 1) PAIR(0, 2) PAIR(1, 0) PAIR(1, 2) PAIR(2, 0) PAIR(2, 1)
  RESTART(0)
  /* The servers are alike, so the last bad disk is server 0's, and one before it is server 1's. */
  :: d_step { bad_disks && backed_up == 3 && bad != bad_disks - 1 ->
              backed_up = bad_disks - 1; copy(backup, disk[backed_up]) }
  PUT_BACK(0, 0) PUT_BACK(0, 1) PUT_BACK(1, 0)
  od
}
