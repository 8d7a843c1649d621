# The branch that had lost a kick sent its holders away

**Found by** a test from outside, of taking a call back.

**How it showed.** A kicked reopener kicked a guest in turn. That guest exited, so the chair won the call back without its lines. And where a guest who had missed the kick hosted on a rolled-back disk, the chair stopped as forked, and the kicked person stayed.

**Cause.** A member doubted only the kicked person's own messages. It believed the keeper's ban, any other member's refusal, and bans on hearsay. It also read the other branch only from the end of its own log, so it had to guess who had been there.

**Fix.** In `lost_kicks.cpp`:

- The keeper tells a banned person who signed the ban, unless it knows of that person's own kick. We first also went by who had reopened the call, and a rightly kicked guest who had missed that person's unban then never exited.
- A log with a kick names its end in each knock, and a host whose log lacks that entry does not let it in.
- Such a member takes every refusal to the keeper. If the logs differ, it reads the other branch from where they part.

**Test.** `AGuestWhomTheUsurperKicked.*` and `AHostWhoMissedAKick.*`. `AGuestWhoMissedAnUnban.*` guards a rightful kick.

**Cost.** A member whose log has a kick learns of its own kick one exchange with the keeper later, or 2 s if that is down. If it has forked, it reads the whole log once. A record keeps 16 bytes for each of its last 256 kicks.
