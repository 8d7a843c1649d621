/* A lone server loses a call, and a moderator reopens it: src/core/log/recovery.
 *
 * Three members each have a log, of which they know a prefix to be committed. Hosts come and go, and
 * a host may log a member's leave. Then the server's log is cut short. The server knows that, or else
 * goes on and may grant a term again. Any of the members are present at the reopening, and the others
 * return later. One who is present may hand over only a part of its log, or come with an empty
 * folder. A member may have been demoted without knowing it. authority.pml has who may reopen, and taking_back.pml what members do if the call has
 * gone on without a kick of theirs.
 *
 * Each WITHOUT_ switch takes one rule out, and must break a promise.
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
#ifdef WITHOUT_HEARING_THE_SERVER
#define HEARING_THE_SERVER 0
#else
#define HEARING_THE_SERVER 1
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
#ifdef WITHOUT_WAITING_FOR_THE_ABSENT
#define WAITING_FOR_THE_ABSENT 0
#else
#define WAITING_FOR_THE_ABSENT 1
#endif
#ifdef WITHOUT_WAITING_FOR_FORMER_MEMBERS
#define WAITING_FOR_FORMER_MEMBERS 0
#else
#define WAITING_FOR_FORMER_MEMBERS 1
#endif
#ifdef WITHOUT_COUNTING_WHAT_IS_HELD
#define COUNTING_WHAT_IS_HELD 0
#else
#define COUNTING_WHAT_IS_HELD 1
#endif
#ifdef WITHOUT_ASKING_FOR_THE_LAST_FOLDER
#define ASKING_FOR_THE_LAST_FOLDER 0
#else
#define ASKING_FOR_THE_LAST_FOLDER 1
#endif
#ifdef WITHOUT_RIGHTS_FROM_THE_DRAFT
#define RIGHTS_FROM_THE_DRAFT 0
#else
#define RIGHTS_FROM_THE_DRAFT 1
#endif
#ifdef WITHOUT_SKIPPING_INDEXES
#define SKIPPED 0
#else
#define SKIPPED ENTRIES
#endif

#define has(set, x) (((set) >> (x)) & 1)
#define MEMBERS 3
#define ENTRIES 4
#define NOBODY MEMBERS

/* Entries are numbered from 1 as they are written, and form a tree. So a log is named by its last. */
typedef Entry { byte parent, position, term, tag, ancestors /* a set, with itself */, gone /* a set */ };
Entry entry[ENTRIES + 1];
byte written;
byte log[MEMBERS], settled[MEMBERS], stored, acknowledged /* a set */;
byte host = NOBODY, last_host = NOBODY, term, tag;
bit has_lost, is_in_doubt, has_forked_unseen;

#define holds(last, e) ((e) == 0 || has(entry[last].ancestors, e))
#define is_newer(a, b) \
    (entry[a].term > entry[b].term || entry[a].term == entry[b].term && entry[a].position > entry[b].position)
#define offer(m) (GATHERING_WHAT_IS_UNCONFIRMED -> log[m] : settled[m])

hidden byte m, at, given, newest, confirmed, whole, known, named;

inline write() {
  written++;
  entry[written].parent = log[host]; entry[written].position = entry[log[host]].position + 1;
  entry[written].term = term; entry[written].tag = tag;
  entry[written].ancestors = entry[log[host]].ancestors | 1 << written;
  entry[written].gone = entry[log[host]].gone & ~(1 << host);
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

/* Only a reopener who heard the server until it failed knows that nobody who left has come back. */
#define saw_it_fail(reopener) (last_host == reopener || !WAITING_FOR_FORMER_MEMBERS)
#define is_awaited(reopener, present) \
    ((7 & ~(present) & (saw_it_fail(reopener) -> ~entry[newest].gone : 7)) != 0)
#define loses_events (!has_forked_unseen && (acknowledged & ~entry[newest].ancestors) != 0)

inline ask_to_reopen(reopener, present) {
  reopen(reopener, present);
  /* 4. Unless it is forced, it loses nothing. */
  assert(WAITING_FOR_THE_ABSENT && is_awaited(reopener, present) || !loses_events);
  /* 6. Even if it is forced, new events take no index that was acknowledged. */
  for (m : 1 .. ENTRIES) {
    assert(!has(acknowledged, m) || entry[m].position <= entry[newest].position + SKIPPED)
  }
  skip
}

/* Everyone has answered. But the holder has handed over all but its last `lacking` entries, or has
 * answered from another folder, which has a copy of the reopener's log. */
inline gather_from(reopener, holder, lacking, is_other_folder) {
  whole = log[holder]; known = settled[holder];
  m = lacking;
  do
  :: m > 0 ->
     m--;
     settled[holder] = (settled[holder] == log[holder] -> entry[log[holder]].parent : settled[holder]);
     log[holder] = entry[log[holder]].parent
  :: else -> break
  od;
  log[holder] = (is_other_folder -> log[reopener] : log[holder]);
  settled[holder] = (is_other_folder -> settled[reopener] : settled[holder]);
  named = (is_other_folder -> log[holder] : whole);
  reopen(reopener, 7);
  log[holder] = whole; settled[holder] = known;
  /* 8. Unless it is forced, the new history has every event that any member on the list holds. */
  assert(COUNTING_WHAT_IS_HELD && is_newer(named, newest) ||
         ASKING_FOR_THE_LAST_FOLDER && is_other_folder || !loses_events)
}

/* Any acknowledged entry may be the reopener's demotion. */
inline force(reopener, present) {
  reopen(reopener, present);
  known = (RIGHTS_FROM_THE_DRAFT -> newest : log[reopener]);
  for (m : 0 .. MEMBERS - 1) {
    /* 9. A reopener who goes on has seen every demotion that the server or anyone present holds. */
    assert(has_forked_unseen || !has(present, m) ||
           ((entry[log[m]].ancestors | entry[stored].ancestors) & acknowledged & ~entry[known].ancestors) == 0)
  }
  skip
}

#define STEPS_OF(one) \
  :: d_step { !is_in_doubt && host != one && written < ENTRIES && holds(stored, settled[one]) -> \
              host = one; last_host = one; term++; tag++; log[one] = stored; write() } \
  :: d_step { host != NOBODY && host != one && written < ENTRIES && !has(entry[log[host]].gone, one) -> \
              write(); entry[written].gone = entry[written].gone | 1 << one } \
  :: d_step { host != NOBODY && stored && entry[stored].tag == tag -> \
              compare(one, stored); \
              if \
              :: holds(stored, settled[one]) -> \
                 settled[one] = stored; log[one] = (holds(log[one], stored) -> log[one] : stored) \
              :: else \
              fi } \
  :: d_step { is_in_doubt -> ask_to_reopen(one, 1 << one) } \
  :: d_step { is_in_doubt -> ask_to_reopen(one, 1 << one | 1 << (one + 1) % MEMBERS) } \
  :: d_step { is_in_doubt -> reopen(one, 7); salvage_untagged((one + 1) % MEMBERS) } \
  :: d_step { is_in_doubt -> gather_from(one, (one + 1) % MEMBERS, 1, 0) } \
  :: d_step { is_in_doubt -> gather_from(one, (one + 1) % MEMBERS, 2, 0) } \
  :: d_step { is_in_doubt -> gather_from(one, (one + 1) % MEMBERS, 0, 1) } \
  :: d_step { is_in_doubt -> force(one, 1 << one | 1 << (one + 1) % MEMBERS) } \
  /* Unasked, with only those present whom its own log lists. */ \
  :: d_step { is_in_doubt && log[one] && (last_host == one || !HEARING_THE_SERVER) -> \
              reopen(one, 7 & ~entry[log[one]].gone); \
              /* 7. That loses nothing at all. */ \
              assert(!loses_events) }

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
