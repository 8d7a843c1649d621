# An unsaved line gets a false fate

**Found by** a test from outside, of JSON lines and the terminal.

**How it showed.** A line that was deleted before it came back to its author was called `saved`, and no `applied` followed. Of a line that was refused, the terminal said that its author had gone.

**Cause.** Whatever the ledger had counted and accepted was called saved, even an entry without its text. `lost` gave no reason.

**Fix.** Only the entry that brings the text makes a line `saved`. `lost` says whether its author has gone, or it was refused or forgotten.

**Cost.** None.

**Tests.** `Unsaved.ALineThatWasDeletedBeforeItCameBackIsNotCalledSaved` and `.ALineThatIsRefusedIsNotBlamedOnItsAuthorsGoing`.
