# Reopenings displaced each other's notes

**Found by** a test from outside, before the notes were released.

**How it showed.** After a restore under 150 meetings, about 33 never reopened by themselves.

**Cause.** The machine has 112 notes of who hosted last. Each reopening wrote one, and a call whose place had been taken was told that nobody had watched before that moment.

**Fix.** When a note gives way, only the time at which that note was written becomes unknown. A note from after the loss cannot belong to a call that is still lost, so it costs nothing until the next start or loss. For a minute, such notes give way before those from just before the loss. A place for every call would take 2 MB of memory for each server, and was not built.

**Cost.** None. A meeting still needs a moderator if its shard saw more than seven changes of host between its last confirmation and the loss.

**Tests.** `ManyCalls.*` in `tests/keeper/host_watch_test.cpp`.
