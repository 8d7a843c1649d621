/* When three servers may go on after disks were replaced, restored or copied: trust.cpp and
 * partner.cpp in src/core/keeper/server. keeper_pledges.pml has the disks that are put back
 * unnoticed, and keeper_moves.pml the machine that a server has left.
 *
 * A step is one exchange that gets through, or one act of the operator, so every outage and split is
 * covered. Any number of disks may be lost at once. A server moves by a backup that is put back. A
 * disk that was taken out may turn up again, unless it held all or its stand-in has been sound. The
 * group
 * begins as three empty servers, or as a lone one that grows. A new era may be below an earlier one,
 * as it is when a date is wrong.
 *
 * The fact is one confirmed write. Its call goes on only in the era in which it was written, and must
 * be reopened in any other. Each WITHOUT_ switch takes one rule out, and must break the promise.
 */

#ifdef WITHOUT_TWO_SOUND_DISKS
#define TWO_SOUND_DISKS 0
#else
#define TWO_SOUND_DISKS 1
#endif
#ifdef WITHOUT_AN_ERA_FOR_EACH_GROUP
#define AN_ERA_FOR_EACH_GROUP 0
#else
#define AN_ERA_FOR_EACH_GROUP 1
#endif
#ifdef WITHOUT_FOUNDING_ONLY_AFRESH
#define FOUNDING_ONLY_AFRESH 0
#else
#define FOUNDING_ONLY_AFRESH 1
#endif
#ifdef WITHOUT_COPYING_WHILE_SOUND
#define COPYING_WHILE_SOUND 0
#else
#define COPYING_WHILE_SOUND 1
#endif
#ifdef WITHOUT_PLEDGING_TO_THE_ORIGIN
#define PLEDGING_TO_THE_ORIGIN 0
#else
#define PLEDGING_TO_THE_ORIGIN 1
#endif
#ifdef WITHOUT_CATCHING_UP_IN_A_LATER_ERA
#define CATCHING_UP_IN_A_LATER_ERA 0
#else
#define CATCHING_UP_IN_A_LATER_ERA 1
#endif

#define only(x) (1 << (x))
#define has(set, x) (((set) >> (x)) & 1)
#define add(set, x) set = set | only(x)
#define drop(set, x) set = set & ~only(x)
#define others(s) (7 - only(s))
#define third(s, t) (3 - (s) - (t))
#define NOBODY 3

mtype = { distrusted, copy, sound, restored, alone }; /* the last two are sound, and hold all */

typedef Disk { mtype kind = distrusted; byte era; bit fact }
Disk disk[3], spare; /* a backup, or a disk that was taken out */
byte spare_of = NOBODY;
/* In memory, each a set of partners. */
byte caught_up[3], copied_sound[3];
byte bound[3]; /* it does not count with the third */
bit serves[3];

byte fact_era, used_eras;
bit acknowledged;
byte losses, restores, spares; /* what is left of the scene's budget */

#define holds_all(s) (disk[s].kind == restored || disk[s].kind == alone)
#define is_sound(s) (disk[s].kind == sound || holds_all(s))
#define counts(s, t) (serves[s] && !has(bound[s], third(s, t)))
#define is_new(e) (!has(used_eras, e))

inline start(s) { serves[s] = 0; caught_up[s] = 0; copied_sound[s] = 0; bound[s] = 0 }
inline serve(s) {
  if :: !is_sound(s) -> disk[s].kind = sound :: else fi;
  serves[s] = 1; caught_up[s] = 0; copied_sound[s] = 0;
  if
  :: spare_of == s && spare.kind != copy -> spare_of = NOBODY; spare.kind = distrusted; spare.era = 0; spare.fact = 0
  :: else
  fi
}
inline keep(s, as) {
  spares--; spare_of = s; spare.kind = as; spare.era = disk[s].era; spare.fact = disk[s].fact
}
inline wipe(s) { losses--; disk[s].kind = distrusted; disk[s].era = 0; disk[s].fact = 0; start(s) }

/* What any message from t tells s. */
inline hear(s, t) {
  if
  :: disk[t].era > disk[s].era && disk[t].kind != copy &&
     (disk[t].kind != alone || disk[s].kind == distrusted) ->
     disk[s].era = disk[t].era; copied_sound[s] = 0;
     if :: is_sound(s) && CATCHING_UP_IN_A_LATER_ERA -> disk[s].kind = distrusted; start(s) :: else fi
  :: else
  fi;
  if
  :: holds_all(t) && disk[t].era == disk[s].era && PLEDGING_TO_THE_ORIGIN -> add(bound[s], t)
  :: else -> drop(bound[s], t)
  fi
}
inline follow(s, t) {
  hear(t, s); hear(s, t); disk[s].fact = disk[s].fact | disk[t].fact;
  if
  :: serves[s]
  :: else ->
     add(caught_up[s], t);
     if :: is_sound(t) && disk[t].era == disk[s].era -> add(copied_sound[s], t) :: else fi
  fi
}
#define seems_sound(s, t) (COPYING_WHILE_SOUND -> has(copied_sound[s], t) : is_sound(t))

/* The promise: any two whose answers count together in the fact's era have the fact. */
#define QUORUM(s, t) \
  :: d_step { \
       counts(s, t) && counts(t, s) && disk[s].era == disk[t].era -> \
       if \
       :: acknowledged -> assert(disk[s].era != fact_era || disk[s].fact || disk[t].fact) \
       :: else -> acknowledged = 1; fact_era = disk[s].era; disk[s].fact = 1; disk[t].fact = 1 \
       fi \
     }

#define PAIR(s, t) \
  :: d_step { follow(s, t) } \
  :: d_step { \
       !serves[s] && caught_up[s] == others(s) && seems_sound(s, t) && \
       (seems_sound(s, third(s, t)) || !TWO_SOUND_DISKS) -> serve(s) \
     } \
  :: d_step { \
       !serves[s] && (disk[t].kind == restored || disk[t].kind == alone && caught_up[s] == others(s)) -> \
       follow(s, t); \
       if :: holds_all(t) && disk[t].era == disk[s].era -> serve(s) :: else fi \
     } \
  :: d_step { \
       holds_all(s) && serves[s] && serves[t] && disk[s].era == disk[t].era -> disk[s].kind = sound \
     }

#define RESTORE(s, e) \
  :: d_step { \
       restores && is_new(e) && e > disk[s].era -> \
       restores--; add(used_eras, e); start(s); disk[s].kind = restored; disk[s].era = e; serve(s) \
     }

#define SERVER(s) \
  :: d_step { !serves[s] && is_sound(s) && caught_up[s] == others(s) -> serve(s) } \
  :: d_step { losses -> wipe(s) } \
  :: d_step { losses && spares && is_sound(s) && !holds_all(s) -> keep(s, disk[s].kind); wipe(s) } \
  :: d_step { spares && is_sound(s) -> keep(s, copy) } \
  :: d_step { \
       spare_of == s -> \
       disk[s].kind = spare.kind; disk[s].era = spare.era; disk[s].fact = spare.fact; start(s); \
       spare_of = NOBODY; spare.kind = distrusted; spare.era = 0; spare.fact = 0 \
     } \
  RESTORE(s, 2) RESTORE(s, 3)

#define FOUND(e) \
  :: d_step { \
       disk[0].kind == distrusted && disk[1].kind == distrusted && disk[2].kind == distrusted && \
       caught_up[0] == others(0) && (disk[0].era == 0 || !FOUNDING_ONLY_AFRESH) && is_new(e) -> \
       if :: disk[0].era == 0 -> disk[0].era = e :: else fi; \
       if :: AN_ERA_FOR_EACH_GROUP -> add(used_eras, e) :: else fi; \
       disk[0].kind = restored; serve(0) \
     }

init {
  if
  :: d_step { losses = 3; spares = 1 }
  :: d_step { losses = 2; restores = 1 }
  :: d_step { losses = 1; restores = 1; spares = 1 }
  :: d_step { losses = 1; restores = 2 }
  fi;
  if
  :: skip
  :: d_step { disk[0].kind = alone; disk[0].era = 1; add(used_eras, 1) }
  :: d_step {
       disk[0].kind = alone; disk[0].era = 1; add(used_eras, 1);
       disk[0].fact = 1; acknowledged = 1; fact_era = 1
     }
  fi;
end:
  do
  QUORUM(0, 1) QUORUM(0, 2) QUORUM(1, 2) SERVER(0) SERVER(1) SERVER(2) FOUND(1) FOUND(2)
  PAIR(0, 1) PAIR(0, 2) PAIR(1, 0) PAIR(1, 2) PAIR(2, 0) PAIR(2, 1)
  od
}
