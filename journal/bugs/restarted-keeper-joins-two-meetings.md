# After a server restarts, a newcomer can be shown the last meeting's chat

**Found by** independent testing of `--council servers` on real processes, in all 3 runs. It came with the fix for a server's restart ending a meeting too early.

**How it showed.** Every member is killed. The server is restarted 32 s later, and a newcomer comes at once. No new meeting begins, so it is shown the last one's chat.

**Cause.** A head noted only whether it was hosted lately, and the server then counted the host's silence from its own start. So time for which
it was down did not count, however long it was. It took a server that stops within a minute or two of the meeting's end, members who did not all
say goodbye, and a first arrival within 30 s of its next start.

**Fix.** The earlier fix is undone, so a server that has just started says that it has heard no host for long. A restart of both host and server may again
begin a new meeting. [The keeper's journal](../keeper.md) says why the head does not hold the time of day.

**Test.** `Forgetting.ARestartDoesNotReviveAMeetingThatHasEnded`.

**A paused member was then dropped after 2 s.** One figure served two questions. Reports now carry the server's uptime too. A new meeting still begins, which is
the safe side for privacy, but only the silence that a server has witnessed counts against a member. `APausedMemberKeepsItsPlaceThoughHostAndServersRestart` covers it.
