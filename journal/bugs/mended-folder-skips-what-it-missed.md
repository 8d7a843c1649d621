# A mended folder skips what its member missed

**Found by** a test from outside, of programs that use the JSON lines.

**How it showed.** An archiver's database was deleted 35 s after a crash, as the manual advises. Its next run went on about 170 events later, with no word.

**Cause.** A member with no log was offered a snapshot from before its last arrival. Once it had been dropped, that was the arrival now under way.

**Fix.** It is offered one from before the arrival that came before. A source that knows of none sends the whole log, as the keeper already did. Only
a first arrival starts from a recent snapshot. That also replaces a special case for members who were dropped as a meeting began.

**What failed.** Reporting the gap as `forgotten` was honest, but the checker rightly refused it: the events exist, and the member is owed them.

**Test.** `MendedFolder`, for a member that was dropped and one that left.

**What the fix broke.** A check from outside found that a moderator's link on a new device waited 37 s for 1.8 MB of old chat. Such a device
now says that it has lost nothing, and starts from its own visit (`test_a_new_device_reads_no_earlier_visits_chat`).

**Cost.** A known member with an identity file and no log may read the call's whole log before it is connected.
