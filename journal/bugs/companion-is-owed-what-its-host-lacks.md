# A pair never resumes if its empty companion is owed events that the host lacks

**Found by** independent testing of [the fix for an empty companion](empty-companion-never-resumes.md).

**How it shows.** A guest has been in a long call from the start. A newcomer becomes the host of two, and the power fails before it has fetched the early chat. The guest comes back without its log.
They elect the host, and get no further. Both say `disconnected`, and nothing is lost. Neither the advice that the guest prints nor the return of a member who has those events helps.

**Cause.** An empty folder is owed every event since its member's `join`, and the host lacks the first of them. The host commits nothing until the guest has stored its first entry, so it can neither drop the guest nor let a third member in.

**What failed.** Offering the guest the host's own snapshot resumed the call, but the guest then began past its own join. The checker rightly called that a gap, and we undid it.

**Fix.** The host logs the guest's `leave` and a new `join`, and offers its snapshot once both are on its disk. The guest then begins before its new join, like any member that was dropped and came back.

**Test.** `EmptyCompanion.LetsAPairResumeThoughItJoinedBeforeAllThatItsHostHas`, which was an expected failure.

**Cost.** Everyone sees that `leave` and `join`. The guest, whose own copy was lost, is not shown the events before that snapshot again, even if a third member still has them.
