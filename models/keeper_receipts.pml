/* A lone server whose disk is put back or emptied, and the receipts that expose that:
 * access_policy.cpp and elections.cpp in src/core/keeper/server.
 *
 * A step is one request or one fault. Every write earns a receipt, which anyone may show at any time
 * and any number of times. Two members reopen the call: an honest one, and a pest whom it may kick.
 *
 * Each WITHOUT_ switch takes one rule out, and must break a promise. init lists the scenes.
 */

#ifdef WITHOUT_RECEIPTS_THAT_NAME_RUNS
#define RECEIPTS_THAT_NAME_RUNS 0
#else
#define RECEIPTS_THAT_NAME_RUNS 1
#endif
#ifdef WITHOUT_FORGETTING_ONCE_IN_A_RUN
#define FORGETTING_ONCE_IN_A_RUN 0
#else
#define FORGETTING_ONCE_IN_A_RUN 1
#endif
#ifdef WITHOUT_IGNORING_EARLIER_ERAS
#define IGNORING_EARLIER_ERAS 0
#else
#define IGNORING_EARLIER_ERAS 1
#endif
#ifdef WITHOUT_COUNTING_THE_RUN_THAT_FORGOT
#define COUNTING_THE_RUN_THAT_FORGOT 0
#else
#define COUNTING_THE_RUN_THAT_FORGOT 1
#endif
#ifdef WITHOUT_TAKING_BACK
#define TAKING_BACK 0
#else
#define TAKING_BACK 1
#endif
#ifdef WITHOUT_AN_OLD_DISK_EXPOSED_IN_TIME
#define AN_OLD_DISK_EXPOSED_IN_TIME 0
#else
#define AN_OLD_DISK_EXPOSED_IN_TIME 1
#endif
#ifdef WITHOUT_A_BAN_OF_THE_FOUNDER
#define A_BAN_OF_THE_FOUNDER 0
#else
#define A_BAN_OF_THE_FOUNDER 1
#endif

#define only(x) (1 << (x))
#define has(set, x) (((set) >> (x)) & 1)
#define WRITES 4
#define HONEST 0
#define PEST 1

/* Writes are numbered from 1, and a later one ranks higher. */
typedef Receipt { byte boot, row, era, history, holder, bans };
Receipt receipt[WRITES + 1];
byte made = 1;

typedef Disk {
  byte writes; /* a set */
  byte rows, era;
  byte history; /* 0: there is no record */
  byte founded, founder, proof, bans, last
};
Disk disk, backup;
bit has_backup;
byte boot = 1, histories = 1, losses, forgettings;
byte host = PEST;

/* The scene, and what is left of its budget. */
byte most_losses, restarts;
bit has_pest;

#define is_seated (disk.history && disk.founded >= disk.era)
#define is_unexposed (AN_OLD_DISK_EXPOSED_IN_TIME && losses && disk.history == 1)
#define is_lost(w) (!has(disk.writes, w))
#define is_covered(w) (RECEIPTS_THAT_NAME_RUNS -> !is_lost(w) : receipt[w].row <= disk.rows)

inline copy(to, from) {
  to.writes = from.writes; to.rows = from.rows; to.era = from.era; to.history = from.history;
  to.founded = from.founded; to.founder = from.founder; to.proof = from.proof; to.bans = from.bans;
  to.last = from.last
}

inline write() {
  disk.writes = disk.writes | only(made); disk.rows++; disk.last = made;
  receipt[made].boot = boot; receipt[made].row = disk.rows; receipt[made].era = disk.founded;
  receipt[made].history = disk.history; receipt[made].holder = host; receipt[made].bans = disk.bans;
  made++
}

inline examine(w) {
  if
  :: !is_covered(w) && (disk.era < boot || !FORGETTING_ONCE_IN_A_RUN) &&
     (receipt[w].boot >= disk.era + !COUNTING_THE_RUN_THAT_FORGOT ||
      !IGNORING_EARLIER_ERAS || !FORGETTING_ONCE_IN_A_RUN && disk.era == boot) ->
     disk.era = boot; forgettings++
  :: else
  fi;
  /* 1. A history that is shown to have lost a write takes no more. */
  assert(!(is_lost(w) && receipt[w].history == disk.history && is_seated));
  /* 2. Old receipts cannot unseat the calls again and again. */
  assert(forgettings <= losses)
}

#define SHOW(w) :: d_step { w < made -> examine(w) }

#define may_take_back(w) \
    (TAKING_BACK && disk.history && receipt[w].era < disk.founded && disk.founder != receipt[w].holder && \
     w > disk.proof && (has(receipt[w].bans, disk.founder) || !A_BAN_OF_THE_FOUNDER))
#define may_reopen(w) \
    (!is_seated && !has(disk.bans, receipt[w].holder) && w >= disk.last || may_take_back(w))

/* The holder of receipt w asks to reopen. The pest lists the other as banned. */
#define REOPEN(w) \
  :: d_step { \
       w < made && made <= WRITES -> \
       examine(w); \
       if \
       :: may_reopen(w) -> \
          /* 3. Nobody takes a live record from the honest member. */ \
          assert(!(has_pest && is_seated && disk.founder == HONEST && disk.proof)); \
          histories++; host = receipt[w].holder; \
          disk.history = histories; disk.founded = disk.era; disk.founder = host; disk.proof = w; \
          disk.bans = (has_pest && host == PEST -> only(HONEST) : receipt[w].bans); \
          write() \
       :: else \
       fi; \
       /* 4. One who has been kicked keeps no record against the receipt for that. */ \
       assert(!(has(receipt[w].bans, PEST) && disk.history > receipt[w].history && disk.founder == PEST)) \
     }

#define EACH(f) f(1) f(2) f(3) f(4)

init {
  atomic {
    disk.era = 1; disk.history = 1; disk.founded = 1; disk.founder = HONEST;
    if
    :: most_losses = 2; restarts = 2; host = HONEST
    :: most_losses = 1; restarts = 1; has_pest = 1
    fi
  }
end:
  do
  /* An old disk that nobody has exposed may forget a kick, and the pest may then earn the newest
   * receipt. Nothing can tell, so its scene assumes that this does not happen. */
  :: d_step { is_seated && made <= WRITES && !(has_pest && is_unexposed) -> write() }
  :: d_step { is_seated && has_pest && !has(disk.bans, 1 - host) -> host = 1 - host }
  :: d_step {
       is_seated && has_pest && !is_unexposed && made <= WRITES && host == HONEST && !disk.bans ->
       disk.bans = only(PEST); write()
     }
  :: d_step { losses < most_losses -> copy(backup, disk); has_backup = 1 }
  :: d_step { restarts -> restarts--; boot++ }
  :: d_step { losses < most_losses && has_backup -> losses++; boot++; copy(disk, backup) }
  :: d_step {
       losses < most_losses ->
       losses++; boot++; disk.writes = 0; disk.rows = 0; disk.history = 0; disk.bans = 0; disk.last = 0;
       disk.era = boot
     }
  EACH(SHOW) EACH(REOPEN)
  od
}
