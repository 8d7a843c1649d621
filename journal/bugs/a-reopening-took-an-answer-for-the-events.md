# A reopening took an answer for the events

**Found by** tests from outside. We found the last five ways below while writing the stories for the first five.

**How it showed.** A reopening that nobody had forced lost acknowledged lines and bans:

- The holder's Wi-Fi dropped as he handed his events over, or he only looked in for a second.
- The same happened to a call that reopened unasked.
- The awaited co-chair opened his link on an empty device.
- The backend gave any order, which runs on an empty folder.
- Guests who had left before the invite was replaced were not awaited at all.
- An empty folder copied the log from a member who still listed it, and then looked like the lost one.
- A host that had been cut off wrote a join for the empty folder.
- The last host came with an old folder.
- The reopener was the holder, on a new device.
- A holder of an earlier meeting gave its entries and left. They were kept only until the next canvass.

**Cause.** A member was struck off the list when it answered the canvass. The fetch that followed gave up on a silent source after 5 s, stopped at the hole or bridged it with a snapshot, and reported success.

**Fix.** [The reopening gathers a draft](../what-a-reopening-counts.md), and strikes a member off only when the draft has all that the folder of its last join holds. The list has everyone who is not banned. `KeeperElection::begin_reign` asserts the rule.

**Cost.** A moderator must force the reopening if a listed member has lost its folder, or if she is on a new device herself. A call no longer reopens unasked at a server of release 0.6.0, which cannot say who hosted last. A holder of that release cannot say that its log is a copy, so only its log's length is checked.

**Tests.** `AHolder.*`, `AnUnaskedReopening.WaitsForAHolderWhoStalls`, `AnAskedReopening.*` and `AReopenerOnAnEmptyDevice.*`, in `tests/stories/holders_test.cpp`.
