# A reopening ended a meeting whose last line was 6 s old

**Found by** random calls of real processes.

**How it showed.** All members crashed as the server lost its disk, and were back at once. The moderator's `reopen` began a new meeting, and lifted a mute.

**Cause.** A new run took the time without a host from the server, which says a day for a call that it has lost. Only a council of members also looked at its folder.

**Fix.** A reopener's new run asks `had_host_lately()` too, if someone who never left is there. Without that condition, it revived a meeting whose last leave was lost.

**What is left.** A meeting that had logged nothing for 30 s still ends: `AReopeningEndsNoQuietMeetingWhoseMembersJustCrashed`. Moderators' folders could [note their host](quiet-meeting-ends-with-its-server.md) as voters' do. That was not built, since it would cost every call a write each 5 s, and helps only if a moderator reopens within 22 s of such a crash.

**Test.** `AReopeningAfterACrashOfAll.EndsOnlyAMeetingThatHasLapsed`.

**Cost.** None.
