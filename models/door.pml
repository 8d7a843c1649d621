/* The door of one call, and a stranger who learns every invite that members are shown.
 *
 * keeper_access.pml has a door that only shuts. Here a kick makes a code that still admits
 * strangers, as in earlier releases, a lobby or a lock makes one that is never shown, and a
 * moderator can open the door again. The host may die at any step, and its successor keeps any part
 * of what was not committed. The stranger knocks at the host, reads at the keeper, and looks into
 * the members' room at the rendezvous.
 *
 * Each WITHOUT_ switch takes one rule out, and must break a promise.
 */

#ifndef ENTRIES
#define ENTRIES 7
#endif

#ifdef WITHOUT_CLOSING_MAKES_A_NEW_CODE
#define CLOSING_MAKES_A_NEW_CODE 0
#else
#define CLOSING_MAKES_A_NEW_CODE 1
#endif
#ifdef WITHOUT_A_CLOSED_DOORS_CODE_IS_NOT_SHOWN
#define A_CLOSED_DOORS_CODE_IS_NOT_SHOWN 0
#else
#define A_CLOSED_DOORS_CODE_IS_NOT_SHOWN 1
#endif
#ifdef WITHOUT_A_CODE_GOES_BY_THE_WHOLE_LOG
#define A_CODE_GOES_BY_THE_WHOLE_LOG 0
#else
#define A_CODE_GOES_BY_THE_WHOLE_LOG 1
#endif
#ifdef WITHOUT_A_KNOCK_WAITS_FOR_THE_DOOR
#define A_KNOCK_WAITS_FOR_THE_DOOR 0
#else
#define A_KNOCK_WAITS_FOR_THE_DOOR 1
#endif
#ifdef WITHOUT_THE_KEEPER_IS_TOLD_OF_THE_DOOR
#define THE_KEEPER_IS_TOLD_OF_THE_DOOR 0
#else
#define THE_KEEPER_IS_TOLD_OF_THE_DOOR 1
#endif
#ifdef WITHOUT_OPENING_DROPS_THE_CODE
#define OPENING_DROPS_THE_CODE 0
#else
#define OPENING_DROPS_THE_CODE 1
#endif

/* A code is the position that made it. */
#define NONE 0
#define SHUT 15

/* What the log adds up to at each position. */
typedef Sum { bit closed, admitted; byte code };
Sum at[ENTRIES + 1];
byte last, committed;
short known = 1; /* the codes that the stranger has */

#define knows(code) (code != SHUT && (known >> code & 1))
#define lets_in(p) (at[p].admitted || !at[p].closed && knows(at[p].code))
#define deciding (A_CODE_GOES_BY_THE_WHOLE_LOG -> last : committed)
bit is_shown[ENTRIES + 1];

inline append() {
  last++;
  at[last].closed = at[last - 1].closed;
  at[last].admitted = at[last - 1].admitted;
  at[last].code = at[last - 1].code
}

inline append_code() {
  is_shown[last + 1] = !at[deciding].closed || !A_CLOSED_DOORS_CODE_IS_NOT_SHOWN;
  append();
  at[last].code = last
}

init {
end:
  do
  :: d_step { /* a lobby or a lock */
       last < ENTRIES && !at[last].closed ->
       append();
       at[last].closed = 1;
       if :: CLOSING_MAKES_A_NEW_CODE -> at[last].code = SHUT :: else fi
     }
  :: d_step { /* the door is opened */
       last < ENTRIES && (at[last].closed || at[last].code != NONE) ->
       append();
       at[last].closed = 0;
       if :: OPENING_DROPS_THE_CODE -> at[last].code = NONE :: else fi;
       /* 1. The published link then admits anyone. */
       assert(at[last].code == NONE)
     }
  :: d_step { last < ENTRIES && at[last].code != SHUT -> append(); at[last].code = SHUT } /* a kick */
  :: d_step { last < ENTRIES && at[deciding].code == SHUT -> append_code() }
  :: d_step { last < ENTRIES && !at[last].admitted -> append(); at[last].admitted = 1 }
  :: d_step {
       committed < last ->
       committed++;
       known = known | is_shown[committed] << committed
     }
  :: d_step { /* the next host lacks the last entry */
       committed < last ->
       at[last].closed = 0; at[last].admitted = 0; at[last].code = 0; is_shown[last] = 0;
       last--
     }
  :: d_step { /* 2. A join enters the log only where the door lets the stranger in. */
       lets_in(committed) && (committed == last || !A_KNOCK_WAITS_FOR_THE_DOOR) ->
       assert(lets_in(last))
     }
  :: d_step { /* 3. The keeper, which may hold what is not committed, serves no log with a closed door. */
       knows(at[last].code) && (!at[last].closed || !THE_KEEPER_IS_TOLD_OF_THE_DOOR) ->
       assert(!at[last].closed)
     }
  :: d_step { /* The same holds if a member has given its code away. */
       at[last].code != SHUT && (!at[last].closed || !THE_KEEPER_IS_TOLD_OF_THE_DOOR) ->
       assert(!at[last].closed)
     }
  :: d_step { /* 4. Behind a closed door, members are in a room that the stranger cannot name. */
       at[committed].closed -> assert(!knows(at[committed].code))
     }
  od
}
