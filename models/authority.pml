/* Who may reopen a call at a server that has lost everything, its key included, and which of two
 * rivals keeps it: authority.cpp in src/core/keeper/wire, and access_policy.cpp and elections.cpp
 * in src/core/keeper/server.
 *
 * The owner appoints moderators, who appoint and kick others. Anyone may miss the later orders. Then
 * the server loses the call, and all four try to reopen it, in any order and any number of times.
 * A rogue has altered software. It claims to be a moderator and to have kicked whoever came first,
 * backdates the promotions that it signs, and lists whomever it likes as banned.
 *
 * Each WITHOUT_ switch takes one rule out, and must break a promise.
 */

#define has(set, x) (((set) >> (x)) & 1)
#define PEOPLE 4
#define OWNER 0
#define NOBODY PEOPLE
#define UNPROVEN 99

byte rogue;
byte appointed[PEOPLE] = UNPROVEN; /* when, in truth */
byte seniority[PEOPLE] = UNPROVEN; /* as the chain of signatures shows it */
byte kicked;                       /* a set */
byte knows_kicked[PEOPLE];         /* each one's log */
byte orders;

byte founder = NOBODY, banned;     /* at the empty server */

byte author, target, one, dated;

inline tell_some() {
  for (one : 0 .. PEOPLE - 1) {
    if
    :: !has(kicked, one) -> knows_kicked[one] = kicked
    :: one != author
    fi
  }
}

inline order() {
  select(author : 0 .. PEOPLE - 1); select(target : 1 .. PEOPLE - 1);
  orders++;
  if
  :: appointed[author] != UNPROVEN && !has(kicked, author) && appointed[target] == UNPROVEN ->
     appointed[target] = orders;
     dated = (author == rogue -> 0 : orders);
#ifdef WITHOUT_RANKING_BELOW_THE_SPONSOR
     seniority[target] = dated
#else
     seniority[target] = (dated > seniority[author] -> dated : seniority[author] + 1)
#endif
     /* 1. No promotion outranks the moderator who signed it. */
     assert(seniority[target] > seniority[author])
  :: appointed[author] != UNPROVEN && !has(kicked, author) && author != target ->
     kicked = kicked | 1 << target; tell_some()
  :: else
  fi
}

#ifdef WITHOUT_CHECKING_PROMOTIONS
#define is_proven(x) (seniority[x] != UNPROVEN || x == rogue)
#else
#define is_proven(x) (seniority[x] != UNPROVEN)
#endif
#ifdef WITHOUT_SENIORITY
#define outranks(x) 1
#else
#define outranks(x) (seniority[x] < seniority[founder])
#endif
#ifdef WITHOUT_TAKING_BACK
#define may_take_back(x) 0
#else
#define may_take_back(x) \
    ((x == rogue || has(knows_kicked[x], founder)) && (!has(banned, x) || outranks(x)))
#endif

inline reopen() {
  if
  :: is_proven(author) && author != founder && (founder == NOBODY || may_take_back(author)) ->
     /* 2. A guest never does. */
     assert(appointed[author] != UNPROVEN);
     /* 3. Of two who have each kicked the other, the later appointed does not win. */
     assert(founder == NOBODY || !has(banned, author) || seniority[author] < seniority[founder]);
     founder = author;
     banned = (author == rogue -> 15 & ~(1 << author) : knows_kicked[author]);
#ifndef WITHOUT_LISTING_THE_OWNER
     banned = banned & ~(1 << OWNER)
#endif
  :: else
  fi;
  /* 4. The owner is never shut out, and wins against anyone whose kick it knows of. */
  assert(!has(banned, OWNER));
  assert(author != OWNER || founder == NOBODY || !has(knows_kicked[OWNER], founder));
  /* 5. So does any moderator who was appointed before the one that it has kicked. */
  assert(founder == NOBODY || !has(knows_kicked[author], founder) ||
         seniority[author] >= seniority[founder])
}

init {
  appointed[OWNER] = 0; seniority[OWNER] = 0;
  select(rogue : 1 .. PEOPLE);
  do
  :: atomic { orders < 4 -> order(); author = 0; target = 0; dated = 0; one = 0 }
  :: break
  od;
end:
  do
  :: atomic { select(author : 0 .. PEOPLE - 1); reopen() }
  od
}
