/* Whether a stranger with altered software can read the chat of a meeting that is over.
 *
 * The meeting's chat is at all three servers, and none has heard a host for long. The stranger then
 * stands, sends heartbeats, writes and reads in any order, while servers copy each other and restart.
 * A log is reduced to its length, whether it marks a new meeting, and when it listed the stranger.
 *
 * Each WITHOUT_ switch takes one rule out, and must break the promise.
 */

#ifdef WITHOUT_THE_FIRST_WRITE_MUST_BE_THE_MARK
#define THE_FIRST_WRITE_MUST_BE_THE_MARK 0
#else
#define THE_FIRST_WRITE_MUST_BE_THE_MARK 1
#endif
#ifdef WITHOUT_ITS_HEARTBEATS_REVIVE_NOTHING
#define ITS_HEARTBEATS_REVIVE_NOTHING 0
#else
#define ITS_HEARTBEATS_REVIVE_NOTHING 1
#endif
#ifdef WITHOUT_A_SERVER_THAT_LACKS_THE_BASE_WITHHOLDS
#define A_SERVER_THAT_LACKS_THE_BASE_WITHHOLDS 0
#else
#define A_SERVER_THAT_LACKS_THE_BASE_WITHHOLDS 1
#endif

#define UNLISTED 0
#define IN_THE_OLD_MEETING 1
#define IN_A_NEW_MEETING 2

typedef Server { bool hears_host, must_mark, marked; byte host_term, log_term, length, listed };
Server server[3];
byte term, base;
bool ends_meeting; /* in the stranger's newest certificate */

#define tip(s) (server[s].log_term * 4 + server[s].length)
#define lacks_base(s) (server[s].host_term == term && tip(s) < base)
#define is_over(s) (server[s].listed == UNLISTED && (!server[s].hears_host || \
    (A_SERVER_THAT_LACKS_THE_BASE_WITHHOLDS && lacks_base(s)) || \
    (ITS_HEARTBEATS_REVIVE_NOTHING && server[s].must_mark && server[s].log_term < server[s].host_term)))
#define follows(s) (term > 0 && server[s].host_term == term && tip(s) >= base && server[s].length < 2)

active [3] proctype at_server() {
  byte s = _pid, other = (_pid + 1) % 3;
  do
  :: d_step { term < 2 -> ends_meeting = is_over(s) || is_over(other);
       term++; base = (tip(s) > tip(other) -> tip(s) : tip(other)) }
  :: d_step { term > 0 ->
       server[s].host_term = term; server[s].must_mark = ends_meeting; server[s].hears_host = true }
  :: d_step { follows(s) -> server[s].marked = true; server[s].log_term = term; server[s].length++ }
  :: d_step { follows(s) && server[s].listed == UNLISTED &&
       !(THE_FIRST_WRITE_MUST_BE_THE_MARK && server[s].must_mark && server[s].log_term < term) ->
       server[s].listed = (server[s].marked -> IN_A_NEW_MEETING : IN_THE_OLD_MEETING);
       server[s].log_term = term; server[s].length++ }
  :: d_step { tip(other) > tip(s) ->
       server[s].log_term = server[other].log_term; server[s].length = server[other].length;
       server[s].marked = server[other].marked; server[s].listed = server[other].listed }
  :: server[s].hears_host = false
  :: assert(server[s].listed == IN_A_NEW_MEETING ||
            (server[s].listed == UNLISTED && (is_over(s) || server[s].marked)))
  od
}
