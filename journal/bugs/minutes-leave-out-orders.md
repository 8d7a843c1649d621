# Minutes leave out orders and people

**Found** by a test from outside, in real browsers.

**How it showed.** They lacked a promotion, an unban, a lowered hand, the lobby that a removal sets, unsaved lines, and at a latecomer someone who was removed. A deletion had no time.

**Cause.** Those orders have no index, and so had no event. A latecomer's attendance was the list of people at the moment of saving.

**Fix.** `OrderApplied`, which is the library's `kOrder`, tells of them with their times, and shifts no index. Unsaved lines are listed as such. A latecomer notes who is there before each removal.

**Tests.** `NameAndDateEveryOrderAndKeepNoDeletedChat` and the two after it.

**Cost.** One more type of event in the library.
