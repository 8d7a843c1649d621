/* Whether a newcomer can read chat that was not meant for whoever is there now, and whether a
 * mute can end without a cause.
 *
 * Ada is in a meeting, and has muted a guest. She may write, be cut off for long, come back, or say
 * goodbye with or without the keeper. A stranger, whose software may be altered, reads at the keeper,
 * stands for host, writes and leaves in any order. There is no clock, so no timer can keep a promise.
 * Chat is reduced to three lines: the meeting's own, one that Ada writes while she is cut off, and
 * whether a newcomer's backlog still has the first. Pledges make three servers act as one keeper.
 *
 * Each WITHOUT_ switch takes one rule out, and must break a promise.
 */

#ifdef WITHOUT_THE_KEEPER_GIVES_A_STRANGER_NO_TEXT
#define THE_KEEPER_GIVES_A_STRANGER_NO_TEXT 0
#else
#define THE_KEEPER_GIVES_A_STRANGER_NO_TEXT 1
#endif
#ifdef WITHOUT_A_STRANGERS_FIRST_WRITE_CLOSES_THE_BACKLOG
#define A_STRANGERS_FIRST_WRITE_CLOSES_THE_BACKLOG 0
#else
#define A_STRANGERS_FIRST_WRITE_CLOSES_THE_BACKLOG 1
#endif
#ifdef WITHOUT_A_HOST_WHO_WAS_AWAY_CLOSES_THE_BACKLOG
#define A_HOST_WHO_WAS_AWAY_CLOSES_THE_BACKLOG 0
#else
#define A_HOST_WHO_WAS_AWAY_CLOSES_THE_BACKLOG 1
#endif
#ifdef WITHOUT_A_LINE_NAMES_ITS_MEETING
#define A_LINE_NAMES_ITS_MEETING 0
#else
#define A_LINE_NAMES_ITS_MEETING 1
#endif
#ifdef WITHOUT_THE_SILENT_OWE_A_GOODBYE
#define THE_SILENT_OWE_A_GOODBYE 0
#else
#define THE_SILENT_OWE_A_GOODBYE 1
#endif

#define NOBODY 0
#define ADA 1
#define STRANGER 2

/* The log. */
byte host = ADA, meeting = 1;
bool backlog_has_chat = true, is_muted = true;
bool ada_is_listed = true, ada_owes_goodbye, stranger_is_listed, stranger_is_known;
/* Ada's run. */
bool is_connected = true, has_kept_company = true, has_gone;
byte own_meeting = 1, line_is_for; /* a waiting line's meeting, or 0 */
/* The truth, and what the stranger has been given. */
bool was_deserted, may_read_chat, has_read_chat, has_read_late_line;
byte strangers_first_meeting;

inline begin_meeting() {
  ada_owes_goodbye = ada_owes_goodbye || ada_is_listed;
  ada_is_listed = false; stranger_is_listed = false;
  backlog_has_chat = false; meeting++
}

inline end_orders_if_all_said_goodbye() {
  is_muted = is_muted &&
      (ada_is_listed || stranger_is_listed || (THE_SILENT_OWE_A_GOODBYE && ada_owes_goodbye))
}

inline admit_stranger() {
  if
  :: !stranger_is_known ->
     strangers_first_meeting = meeting;
     may_read_chat = !was_deserted; has_read_chat = backlog_has_chat
  :: else
  fi;
  stranger_is_listed = true; stranger_is_known = true
}

active proctype ada() {
  do
  :: d_step { !has_gone && is_connected -> /* for so long that she notices */
       is_connected = false; has_kept_company = false; was_deserted = true;
       host = (host == ADA -> NOBODY : host) }
  :: d_step { !has_gone && line_is_for == 0 -> line_is_for = own_meeting }
  :: d_step { !has_gone && !is_connected -> is_connected = true }
  :: atomic { !has_gone && is_connected && host == NOBODY && meeting < 4 ->
       host = ADA;
       backlog_has_chat = backlog_has_chat &&
           (has_kept_company || !A_HOST_WHO_WAS_AWAY_CLOSES_THE_BACKLOG);
       if /* the keeper's count of 30 s, which may come out either way */
       :: !has_kept_company -> begin_meeting()
       :: skip
       fi }
  :: d_step { !has_gone && is_connected && host != NOBODY && !ada_is_listed ->
       line_is_for = (A_LINE_NAMES_ITS_MEETING -> 0 : line_is_for);
       ada_is_listed = true; ada_owes_goodbye = false; own_meeting = meeting }
  :: d_step { is_connected && host != NOBODY && ada_is_listed && line_is_for != 0 ->
       has_read_late_line = has_read_late_line ||
           (stranger_is_known && strangers_first_meeting > line_is_for);
       line_is_for = 0 }
  :: d_step { host == ADA && ada_is_listed && !stranger_is_listed -> admit_stranger() }
  :: d_step { !has_gone ->
       has_gone = true; was_deserted = true;
       if
       :: is_connected && host != NOBODY && ada_is_listed ->
          ada_is_listed = false; end_orders_if_all_said_goodbye()
       :: else
       fi;
       is_connected = false; host = (host == ADA -> NOBODY : host) }
  od
}

active proctype stranger() {
  do
  :: d_step { !stranger_is_known && !THE_KEEPER_GIVES_A_STRANGER_NO_TEXT ->
       has_read_chat = backlog_has_chat }
  :: atomic { host == NOBODY && meeting < 4 ->
       host = STRANGER;
       backlog_has_chat = backlog_has_chat &&
           (stranger_is_known || !A_STRANGERS_FIRST_WRITE_CLOSES_THE_BACKLOG);
       if
       :: begin_meeting()
       :: skip
       fi }
  :: d_step { host == STRANGER && !stranger_is_listed -> admit_stranger() }
  :: d_step { host == STRANGER && stranger_is_listed ->
       stranger_is_listed = false; host = NOBODY; end_orders_if_all_said_goodbye() }
  od
}

active proctype promises() {
  do
  :: assert((may_read_chat || !has_read_chat) && !has_read_late_line && (is_muted || has_gone))
  od
}
