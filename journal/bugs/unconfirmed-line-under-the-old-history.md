# A reopener's unconfirmed line comes under the old history

**Found by** a test from outside, of restores.

**How it showed.** A host wrote a line while cut off, and another host gave that index to a guest's. After a loss she reopened. Her line came under the old history's id, and the warning called that index kept.

**Cause.** A history began at its council entry, which follows whatever the reopener holds.

**Fix.** That entry now names the last position that was known to be committed, and all after it is reported under the new id. The line is kept, since it may have been acknowledged. The warning names the last index before it. Reporting all events under the newest id would be simpler, but an archiver that replays its folder would then store them twice.

**Cost.** A member that has heard of a new history applies nothing more until it has that entry.

**Tests.** `AnUnconfirmedLine.ComesUnderTheHistoryThatConfirmedIt` and `models/reopening.pml`.
