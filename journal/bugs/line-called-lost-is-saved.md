# A line that was called lost is saved

**Found by** independent testing on real processes, in every run.

**How it showed.** A guest wrote a line while her network was out for 36 s. When she was back she was told that it was `lost`, and then it was acknowledged.

**Cause.** `UnsavedLines` gave up the lines of any author who was dropped. But a dropped run rejoins by itself, and its requests still stand.

**Fix.** Every member keeps a dropped author's lines waiting. They are lost only once the log shows that this run cannot return. The first fix did that only for a member's own lines, so the others were still told `lost`.

**Not taken.** The author could give its lines up when it learns that it was dropped. That makes `lost` true by losing what someone wrote.

**Cost.** If the author has crashed for good, its line stays "not yet saved" until a moderator kicks that name. Such lines are not handed on to newcomers, and do not hold up `delete_chat`.

**Tests.** `Unsaved.AnAuthorWhoWasDroppedIsNotToldThatItsLineIsLost` and `.NobodyIsToldThatALineIsLostWhichItsAuthorComesBackToSave`.
