# After a server restarts, a newcomer can be shown the last meeting's chat (open)

**Found by** independent testing of `--council servers` on real processes, in all 3 runs. It came with the fix for a server's restart ending a meeting too early.

**How it showed.** Every member is killed. The server is restarted 32 s later, and a newcomer comes at once. No new meeting begins, so it is shown the last one's chat.

**Cause.** A head notes only whether it was hosted lately, and `Record::resume` then counts the host's silence from the server's start. So time for which
the server was down does not count, however long it was. It takes a server that stops within a minute or two of the meeting's end, members who did not all
say goodbye, and a first arrival within 30 s of its next start.

**What might mend it.** The head could hold the time of day at which the host was last heard. A long outage would then end a meeting whose host has restarted too.

**Test.** There is none yet.
