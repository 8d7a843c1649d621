/* A member whose log has kicked Pest comes back to a lone server that has gone on without the end of
 * that log: fork_check.cpp in src/core/log/recovery. It must wait for the call to be taken back if the
 * kick was lost, and stop otherwise. reopening.pml has the reopening itself.
 *
 * Each WITHOUT_ switch takes one rule out, and must break a promise. Release 0.5.0 had none of them.
 */

#define ENTRIES 4

mtype = { LINE, PEST_JOINS, PEST_BANS_HOLDER, MODERATOR_WRITES, MODERATOR_BANS_HOLDER, UNBAN };
mtype branch[ENTRIES]; /* the server's, from where the two logs part */
byte length, held;     /* the holder's log goes this far beyond there */
bit is_lost;           /* the kick. No rule reads this */
bit pest_is_banned, pest_is_in, is_accepted /* by a moderator */;
bit holder_is_banned, pest_signed, keeper_knows_kick;
bit waits, stops;

hidden byte at, saw_pest, saw_moderator;

inline add(entry) { branch[length] = entry; length++ }

inline ask_keeper() {
  if
  :: holder_is_banned ->
#ifdef WITHOUT_THE_KICKERS_NAME
     waits = 0
#elif defined WITHOUT_REMEMBERING_KICKS
     waits = pest_signed
#else
     waits = pest_signed && !keeper_knows_kick
#endif
  :: else ->
#ifdef WITHOUT_READING_FROM_THE_FORK
     at = held;
#else
     at = 0;
#endif
     saw_pest = 0; saw_moderator = 0;
     do
     :: at < length ->
        saw_pest = saw_pest || branch[at] == PEST_JOINS;
        saw_moderator = saw_moderator || branch[at] == MODERATOR_WRITES || branch[at] == UNBAN;
        at++
     :: else -> break
     od;
     waits = saw_pest && !saw_moderator
  fi;
  stops = !waits
}

init {
  select(held : 1 .. ENTRIES);
  if
  :: is_lost = 1
  :: pest_is_banned = 1; keeper_knows_kick = 1
  fi;
  do
  :: length < ENTRIES ->
     if
     :: add(LINE)
     :: !pest_is_banned -> add(PEST_JOINS); pest_is_in = 1
     :: pest_is_in && !holder_is_banned -> add(PEST_BANS_HOLDER); holder_is_banned = 1; pest_signed = 1
     :: add(MODERATOR_WRITES); is_accepted = 1
     :: !holder_is_banned -> add(MODERATOR_BANS_HOLDER); holder_is_banned = 1; is_accepted = 1
     :: pest_is_banned -> add(UNBAN); pest_is_banned = 0; is_accepted = 1
     fi
  :: break
  od;
  if
  :: d_step { ask_keeper() }
  :: /* A member who never knew of the kick turns it away first. */
#ifdef WITHOUT_APPEALS
     stops = 1
#else
     d_step { ask_keeper() }
#endif
  fi;
  /* 1. Its kick and its lines are still there for whoever takes the call back. */
  assert(!(is_lost && pest_is_in && !is_accepted && stops));
  /* 2. Nobody is told to replace a branch that has lost no kick. */
  assert(!waits || is_lost)
}
