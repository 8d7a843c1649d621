# A member who was away cannot resume a call that was reopened from a snapshot (open)

**Found** by independent testing of `--council servers`. A lone server loses its disk while the only member present is one who first came to
a later meeting. That member reopens the call and leaves. A member of an earlier meeting then comes first, and waits.

**Cause.** The reopener never held the earlier meetings' entries, so the new history begins at a snapshot. The returning member's log ends
before that snapshot, and a member may not skip events.

**What is mended.** A reopener whose disk has the older entries now uploads them.

**What would mend the rest.** The member could start from the snapshot and report the range that it has lost, as it must once chat can expire.
Until then it says why it waits, and gets in with a new `state.db` or once a member who has those events is there.

**Test.** `KnownIssue.AMemberWhoWasAwayResumesACallThatWasReopenedFromASnapshot`.
