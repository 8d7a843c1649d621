# A member who was away cannot resume a call that was reopened from a snapshot

**Found** by independent testing of `--council servers`. A lone server loses its disk while the only member present is one who first came to
a later meeting. That member reopens the call and leaves. A member of an earlier meeting then comes first, and waits.

**Cause.** The reopener never held the earlier meetings' entries, so the new history begins at a snapshot. The returning member's log ends
before that snapshot, and a member may not skip events.

**What is mended.** A reopener whose disk has the older entries now uploads them. One that lacks them first asks the others, if it may read them, and otherwise
uploads from its earliest snapshot. It used to upload none of its own entries either.

**The rest.** The member now goes on from the snapshot, and a `forgotten` event names what it skips. If others are there, it first asks each of them.
Its disk keeps what it had. It checks by [tags](fork-within-one-term.md) that the snapshot descends from its own log.

A reopening now [gathers](../reopening.md) from everyone present.

**Test.** `ReopeningFromASnapshot.AMemberWhoWasAwayResumesAndIsToldWhatItLacks`.
