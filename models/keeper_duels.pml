/* Who may raise the term at three servers. There is no log here, and no clock.
 *
 * Every pattern of paths between three members and three servers is tried. Member 0 hosts at first.
 * The others stand whenever they like, as cut-off or faulty ones would. Probes get through on a
 * path, except at the last server, which may lose any of them.
 *
 * Each WITHOUT_ switch takes one rule out, and must break a promise.
 */

#ifndef TERMS
#define TERMS 3
#endif

#ifdef WITHOUT_A_SERVER_ASKS_THE_HOST_FIRST
#define A_SERVER_ASKS_THE_HOST_FIRST 0
#else
#define A_SERVER_ASKS_THE_HOST_FIRST 1
#endif
#ifdef WITHOUT_ONLY_A_CERTIFICATE_UNSEATS
#define ONLY_A_CERTIFICATE_UNSEATS 0
#else
#define ONLY_A_CERTIFICATE_UNSEATS 1
#endif
#ifdef WITHOUT_A_HOST_NEEDS_TWO_SERVERS_TO_OBJECT
#define A_HOST_NEEDS_TWO_SERVERS_TO_OBJECT 0
#else
#define A_HOST_NEEDS_TWO_SERVERS_TO_OBJECT 1
#endif
#ifdef WITHOUT_A_MERE_CANDIDATE_CANNOT_OBJECT
#define A_MERE_CANDIDATE_CANNOT_OBJECT 0
#else
#define A_MERE_CANDIDATE_CANNOT_OBJECT 1
#endif

#define only(x) (1 << (x))
#define has(set, x) (((set) >> (x)) & 1)
#define is_two(set) (has(set, 0) + has(set, 1) + has(set, 2) >= 2)

typedef Member { byte paths, hosts_in, stands_in, votes };
typedef Server { byte term, voted_for, host, host_term }; /* the host of the newest certificate seen */
Member member[3];
Server server[3];
byte newest = 1;
hidden byte i;

#define reaches(p, s) has(member[p].paths, s)
#define backs(p, s) (reaches(p, s) && server[s].host == p)
#define objects(p) (member[p].hosts_in && \
    (backs(p, 0) + backs(p, 1) + backs(p, 2) >= 2 || !A_HOST_NEEDS_TWO_SERVERS_TO_OBJECT))
#define is_shielded(s, p) \
    (A_SERVER_ASKS_THE_HOST_FIRST && server[s].host != p && \
         reaches(server[s].host, s) && objects(server[s].host) || \
     !A_MERE_CANDIDATE_CANNOT_OBJECT && server[s].voted_for != p && \
         reaches(server[s].voted_for, s) && member[server[s].voted_for].stands_in)

/* A host may stand again, and stays the host meanwhile. */
#define STAND(p, step) \
  :: d_step { \
       newest + step <= TERMS && newest + step > member[p].stands_in && newest + step > member[p].hosts_in -> \
       newest = newest + step; member[p].stands_in = newest; member[p].votes = 0 \
     }

#define VOTE(p, s) \
  :: d_step { \
       reaches(p, s) && member[p].stands_in > server[s].term && (s == 2 || !is_shielded(s, p)) -> \
       server[s].term = member[p].stands_in; server[s].voted_for = p; \
       member[p].votes = member[p].votes | only(s); \
       if \
       :: is_two(member[p].votes) -> \
          /* 1. A host that two servers hear keeps its role. */ \
          assert(p == 0 || !(reaches(0, 0) && reaches(0, 1))); \
          member[p].hosts_in = member[p].stands_in; member[p].stands_in = 0; member[p].votes = 0 \
       :: else \
       fi \
     }

#define WRITE(p, s) \
  :: d_step { \
       reaches(p, s) && member[p].hosts_in -> \
       if \
       :: member[p].hosts_in >= server[s].term -> \
          server[s].term = member[p].hosts_in; server[s].host_term = member[p].hosts_in; \
          server[s].host = p; server[s].voted_for = p \
       :: member[p].hosts_in < (ONLY_A_CERTIFICATE_UNSEATS -> server[s].host_term : server[s].term) -> \
          member[p].hosts_in = 0 \
       :: else \
       fi \
     }

/* 2. Nothing is stuck: if anyone reaches two servers, someone would win by standing now. */
#define is_open(p, s) (reaches(p, s) && !is_shielded(s, p))
#define would_win(p) (is_open(p, 0) + is_open(p, 1) + is_open(p, 2) >= 2)
#define is_in_reach(p) is_two(member[p].paths)
#define CHECK \
  :: d_step { \
       is_in_reach(0) || is_in_reach(1) || is_in_reach(2) -> \
       assert(would_win(0) || would_win(1) || would_win(2)) \
     }

#define MEMBER(p) \
    STAND(p, 0) STAND(p, 1) VOTE(p, 0) VOTE(p, 1) VOTE(p, 2) WRITE(p, 0) WRITE(p, 1) WRITE(p, 2)

init {
  byte paths;
  atomic {
    select (paths : 0 .. 7); member[0].paths = paths;
    select (paths : 0 .. 7); member[1].paths = paths;
    select (paths : 0 .. 7); member[2].paths = paths;
    member[0].hosts_in = 1;
    d_step { for (i : 0 .. 2) { server[i].term = 1; server[i].host_term = 1 } skip }
  }
end:
  do MEMBER(0) MEMBER(1) MEMBER(2) CHECK od
}
