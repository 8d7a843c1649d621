# A replacement that once ran alone stops every call

**Found by** a test from outside, of the operator's steps.

**How it showed.** A new machine had the key, and was started once without `--servers`. When it joined the other two, every call had to be reopened.

**Cause.** An empty lone server begins an era, and partners took any higher era for news of a loss.

**Fix.** A store notes that it began alone. Only a partner that has yet to catch up takes its era, as when one server grows to three. Beside any other, the server exits and names the files to delete.

**Test.** `Vouching.AReplacementThatOnceRanAloneCostsNoCallItsSeat`.

**Cost.** None. A lone store of release 0.5.0 has no such note, and is treated as before.
