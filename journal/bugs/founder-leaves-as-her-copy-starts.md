# A founder left as her copy started, and the copy used her last indexes again

**Found by** independent testing on real processes, once in 36 races. A random test of two and three runs then showed it, with two more ways to the same end, in 50 of 300 stories.

**How it showed.** A lone founder starts a copy of her folder on a desktop, and quits the laptop 0.3 s later. The desktop went on without the laptop's last events.

**Cause.** [Twins](lone-founder-on-two-machines.md) compared logs only while both lived, and a copy took a twin that was no longer listed for one that had nothing to add.

| story | fix |
| --- | --- |
| The first leaves before it has answered, or acknowledges more after its last answer, as its own `leave` | It does not empty its place at the rendezvous, but leaves a last word there for 5 s, sealed for its own identity |
| It answers, acknowledges more, and crashes, sleeps or is cut off | A copy that has heard a host resumes only on that run's last word, or beside a restart with the same log |
| It had resumed the call itself, and is cut off for 5 s. Only a founding run was listed for 25 s while alone | Every host is an anchor |

**The invariant.** An only voter resumes only if it holds all that each run which it has heard of may have acknowledged. A host's word is out of date as soon as it is written, so only its last one can show that.

**Found on the way.** Of three runs, none might ever resume. A word spoke only of the history of the twin that was heard last, so the other got no answer. And answers to twins came so fast
that a rendezvous 250 ms away had three requests open, and passed for silent. A second twin that called within 500 ms of the first was not answered either.

**What is left.** A first run that crashes before it has answered sends the copy the same datagrams as one that crashed before the copy was made: none. The same holds for one that left over 5 s earlier, since a rendezvous
keeps nothing for long. Both are [an old folder on another machine](restored-machine-uses-indexes-again.md). So is a waiting copy that its user restarts.
A last word can also [miss the copy](last-word-misses-the-copy.md), or [be erased by a rerun](rerun-erases-the-last-word.md).

**Rejected.** Storing the wait in the copy's folder. If the first has ceded and its last word is lost, no folder could then ever resume the call.

**Tests.** `RandomCopies.NeverGiveAnIndexToTwoEvents`, `CopyOfAHostThatFellSilent.*`, three more of `CopiedFolder.*`, and `test_a_copy_knows_of_the_last_events_of_a_founder_who_leaves_as_it_starts`.

**Cost.** A copy waits if the first dies within the second that a takeover needs, or if all six copies of its last word are lost. The last to leave a call holds a seeker's place for 5 s.
A lone host that had resumed, crashes, and restarts on another network now waits up to 25 s, as a founder already did.
