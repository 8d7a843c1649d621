# A refused line of a replaced run was applied

**Found by** independent testing of the log on real processes.

**How it showed.** A guest shut a laptop, and joined from another machine with the same identity. A newcomer became the
host. The laptop woke, and a line written on it was `refused` and then applied.

**Cause.** A join names the join that it replaces, and a run that named the wrong one was told the right one and
tried again. That is meant for a restart with an old folder. But nothing kept a run that had been in the call from doing it too. So the
laptop took the place back, and offered its line. While it caught up it applied the other machine's join, took itself for replaced, and
refused the line that the host already had.

**Fix.** A run that has joined never asks for another's place (`Joiner::claim`). So "another run joined after your claim" is
final, and any member that has applied that join may say it, in any history. The answer carries the number of the run's last applied
request, and the run refuses exactly those after it. A join that the run itself has asked to replace does not stop it.

**Wrong guess.** I first meant to have the ledger refuse every boot id that it had replaced. That needs a list in the snapshot,
which has to be bounded. And of two devices that start together, the one that was replaced before it knew of its own join would have been
refused for ever without being stopped. The rule in the run needs no stored state.

**Tests.** `WokenLaptop.*` and `SecondDevice.OfTwoThatStartAtOnceExactlyOneStays`, in `tests/access`.

**Cost.** One optional field in a refusal. Requests that were applied before the replacement, and whose answers the run never saw, stay
unanswered when it stops: it cannot know their indexes.
