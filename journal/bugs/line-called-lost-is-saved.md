# A line that was called lost is saved

**Found by** independent testing on real processes, in every run.

**How it showed.** A guest wrote a line while her network was out for 36 s. When she was back she was told that it was `lost`, and then it was acknowledged.

**Cause.** `UnsavedLines` gave up the lines of any author who was dropped. But a dropped run rejoins by itself, and its requests still stand.

**Fix.** A member keeps its own lines when it is dropped.

**Still open.** The others cannot know whether it will return. If they had seen the line, they are told that it is `lost`, and may then get it after all.

**Test.** `Unsaved.AnAuthorWhoWasDroppedIsNotToldThatItsLineIsLost`.
