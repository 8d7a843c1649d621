# Six slips in orders and lines that wait for the servers

**Found by** two tests from outside, which attacked the fix for waiting orders.

**How it showed.**

1. In "kick, line, end", the end passed the line, which was refused.
2. A waiting `mute_all` never reached a guest who had a blip, once its author had gone.
3. One who restarted under a waiting `mute_all` was not heard for the rest of the outage.
4. One who had napped shunned the new host for a kick that had lapsed, at worst for good.
5. The line of a restarted author who was then dropped stayed `waiting`.
6. Two restarts in a long outage gave a leave and a join.

**Cause.**

1. Chat is held behind a kick, and any order but a deletion passed held chat.
2. Only lists with mutes or kicks were handed on.
3. Re-entry took a microphone mute in its own log for a lasting one.
4. A list lapses only under a working host, and its holder would not listen to that host.
5. An unlisted run counted as present even after its member was dropped.
6. The third run inherited the first one's absence, though the second's join had been stored since.

**Fix.** An `end` passes no chat. Lists with microphone mutes are handed on, and re-entry leaves those to them. The keeper's word of a working host lets a list lapse, at once for a member in doubt. Lines count only while their author is on the roster, and a stored join ends an absence.

**Cost.** An `end` waits for its author's earlier chat.

**Tests.** `ServerDown.*`.
