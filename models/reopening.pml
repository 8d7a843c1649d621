/* A lone server loses a call, and a member reopens it: gathering.cpp and reopening.cpp in
 * src/core/log/election and recovery, and applying.cpp beside them.
 *
 * Three members each have a log, of which they know a prefix to be committed. Hosts come and go. Then
 * the server's log is cut short. The server knows that, or else goes on and may grant a term again.
 * Any of the members are present at the reopening, and the others return later. taking_back.pml has
 * what they do if the call has gone on without a kick of theirs.
 *
 * Each WITHOUT_ switch takes one rule out, and must break a promise. Release 0.5.0 had none of them.
 */

#ifdef WITHOUT_GATHERING
#define GATHERING 0
#else
#define GATHERING 1
#endif
#ifdef WITHOUT_GATHERING_WHAT_IS_UNCONFIRMED
#define GATHERING_WHAT_IS_UNCONFIRMED 0
#else
#define GATHERING_WHAT_IS_UNCONFIRMED 1
#endif
#ifdef WITHOUT_THE_TAIL_IN_THE_NEW_HISTORY
#define THE_TAIL_IN_THE_NEW_HISTORY 0
#else
#define THE_TAIL_IN_THE_NEW_HISTORY 1
#endif
#ifdef WITHOUT_A_LIVE_MEETING
#define A_LIVE_MEETING 0
#else
#define A_LIVE_MEETING 1
#endif
#ifdef WITHOUT_TAGS
#define TAGS 0
#else
#define TAGS 1
#endif

#ifdef WITHOUT_ASKING_UNTAGGED_LOGS
#define ASKING_UNTAGGED_LOGS 0
#else
#define ASKING_UNTAGGED_LOGS 1
#endif
#ifdef WITHOUT_ATTESTING
#define ATTESTING 0
#else
#define ATTESTING 1
#endif
#ifdef WITHOUT_THE_CANVASSERS_END
#define THE_CANVASSERS_END 0
#else
#define THE_CANVASSERS_END 1
#endif

#define has(set, x) (((set) >> (x)) & 1)
#define MEMBERS 3
#define ENTRIES 4
#define NOBODY MEMBERS

/* Entries are numbered from 1 as they are written, and form a tree. So a log is named by its last. */
typedef Entry { byte parent, position, term, tag, ancestors /* a set, with itself */ };
Entry entry[ENTRIES + 1];
byte written;
byte log[MEMBERS], settled[MEMBERS], stored, acknowledged /* a set */;
byte host = NOBODY, last_host = NOBODY, term, tag;
bit has_lost, is_in_doubt, has_forked_unseen;

#define holds(last, e) ((e) == 0 || has(entry[last].ancestors, e))
#define is_newer(a, b) \
    (entry[a].term > entry[b].term || entry[a].term == entry[b].term && entry[a].position > entry[b].position)
#define offer(m) (GATHERING_WHAT_IS_UNCONFIRMED -> log[m] : settled[m])

hidden byte m, at, given, newest, confirmed;

inline write() {
  written++;
  entry[written].parent = log[host]; entry[written].position = entry[log[host]].position + 1;
  entry[written].term = term; entry[written].tag = tag;
  entry[written].ancestors = entry[log[host]].ancestors | 1 << written;
  log[host] = written
}

/* As a returning member compares its log with the host's. */
inline compare(member, last) {
  at = last;
  do
  :: entry[at].position > entry[settled[member]].position -> at = entry[at].parent
  :: else -> break
  od;
  /* 1. A member of another branch always sees that it is. */
  assert(holds(last, settled[member]) || entry[at].position != entry[settled[member]].position ||
         entry[at].term != entry[settled[member]].term ||
         TAGS && entry[at].tag != entry[settled[member]].tag)
}

/* The newest log may begin after this member's ends, and have no tag of it. Its snapshot still
 * counts the entries of each run, which `tag` names here. */
inline salvage_untagged(member) {
  given = (ASKING_UNTAGGED_LOGS -> settled[member] : 0); at = newest;
  do
  :: ATTESTING && given && at &&
     (entry[at].tag != entry[given].tag || entry[at].position < entry[given].position) -> at = entry[at].parent
  :: ATTESTING && given && !at -> given = entry[given].parent; at = newest
  :: else -> break
  od;
  /* 5. It gives all that the two logs share, and nothing of another branch. */
  assert(entry[given].ancestors == (entry[settled[member]].ancestors & entry[newest].ancestors))
}

inline reopen(reopener, present) {
  newest = log[reopener]; confirmed = settled[reopener];
  for (m : 0 .. MEMBERS - 1) {
    if
    :: GATHERING && has(present, m) && is_newer(offer(m), newest) && holds(offer(m), confirmed) ->
       newest = offer(m);
       confirmed = (holds(confirmed, settled[m]) -> confirmed : settled[m])
    :: else
    fi
  }
  newest = (holds(newest, stored) -> newest : stored);
  confirmed = (holds(confirmed, stored) -> confirmed : stored);
  for (m : 0 .. MEMBERS - 1) {
    /* 2. Nothing is lost that was acknowledged, and that the server or anyone present holds. */
    assert(has_forked_unseen || !has(present, m) ||
           ((entry[log[m]].ancestors | entry[stored].ancestors) & acknowledged & ~entry[newest].ancestors) == 0)
  }
  /* 3. The old history's id is given only to what was committed in it. */
  assert((entry[(THE_TAIL_IN_THE_NEW_HISTORY -> confirmed : newest)].ancestors & ~acknowledged) == 0)
}

#define STEPS_OF(one) \
  :: d_step { !is_in_doubt && host != one && written < ENTRIES && holds(stored, settled[one]) -> \
              host = one; last_host = one; term++; tag++; log[one] = stored; write() } \
  :: d_step { host != NOBODY && stored && entry[stored].tag == tag -> \
              compare(one, stored); \
              if \
              :: holds(stored, settled[one]) -> \
                 settled[one] = stored; log[one] = (holds(log[one], stored) -> log[one] : stored) \
              :: else \
              fi } \
  :: d_step { is_in_doubt -> reopen(one, 1 << one) } \
  :: d_step { is_in_doubt -> reopen(one, 1 << one | 1 << (one + 1) % MEMBERS) } \
  :: d_step { is_in_doubt -> reopen(one, 7); salvage_untagged((one + 1) % MEMBERS) } \
  /* The last host has canvassed and vanished, and this one finishes for it. */ \
  :: d_step { is_in_doubt && !has_forked_unseen && last_host != one && last_host != NOBODY -> \
              reopen(one, 7 & ~(1 << last_host)); \
              assert(THE_CANVASSERS_END && is_newer(log[last_host], newest) || \
                     (acknowledged & ~entry[newest].ancestors) == 0) } \
  /* Unasked and alone, by one whose own log says that it hosts. It may have slept since. */ \
  :: d_step { is_in_doubt && log[one] && (last_host == one || !A_LIVE_MEETING) -> \
              reopen(one, 1 << one); \
              /* 4. That loses nothing at all. */ \
              assert(has_forked_unseen || (acknowledged & ~entry[newest].ancestors) == 0) }

init {
end:
  do
  STEPS_OF(0) STEPS_OF(1) STEPS_OF(2)
  :: d_step { host != NOBODY && written < ENTRIES -> write() }
  :: d_step { host != NOBODY -> stored = log[host]; acknowledged = acknowledged | entry[stored].ancestors }
  :: atomic {
       !has_lost -> has_lost = 1; host = NOBODY;
       do
       :: stored -> stored = entry[stored].parent
       :: break
       od;
       if
       :: is_in_doubt = 1
       :: has_forked_unseen = 1; term = entry[stored].term
       fi
     }
  :: d_step { has_forked_unseen -> is_in_doubt = 1; host = NOBODY } /* a receipt shows it */
  od
}
