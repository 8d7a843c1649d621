# A kick that never committed kept its author out of the next meeting

**Found by** independent testing, minutes after the rule for resuming was replaced. That change had brought it in.

**How it showed.** A host was cut off as it wrote a kick. The target later hosted the next meeting, and the moderator stayed `disconnected` beside it.

**Cause.** We let no peer follow the history of someone whom its log had kicked, and after a restart "its log" includes the uncommitted tail. The guard was
needless: a log that fits another history loses nothing committed by following it.

**Fix.** The guard is kept only where a peer would stop.

**Test.** `Histories.AKickThatNeverCommittedKeepsNobodyFromItsTargetsHistory`.

**Cost.** None.
