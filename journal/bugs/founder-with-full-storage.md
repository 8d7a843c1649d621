# A founder whose browser's storage is full loses her meeting

**Found** by a test from outside, in real browsers.

**How it showed.** She was thrown out 30 s after her start, once a guest had become the host, and came back as a stranger. The meeting had no moderator for good.

**Cause.** A tab began a meeting before its identity was stored. The program does not.

**Fix.** The tab waits for that write, and refuses to start if it fails.

**Tests.** `StartsNoMeetingWhoseModeratorItCannotKeep`.

**Cost.** Starting a meeting waits for one write.
