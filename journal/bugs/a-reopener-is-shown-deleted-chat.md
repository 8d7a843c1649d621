# A reopener was shown deleted chat

**Found by** a test from outside.

**How it showed.** A backup lay between a line and its deletion. The co-chair who reopened the call was shown that line and stored it, although the chair was there with the deletion.

**Cause.** The backup went into his log before anything was gathered. The same happened on an empty device, and to any member who read the backup to compare a kick.

**Fix.** The backup is one more source of [the draft](../what-a-reopening-counts.md), which is stored without the text that it has deleted. No other reader takes text from a server that awaits a reopening.

**Cost.** The reopener sees what she has missed only when no moderator is left to wait for. If it is forced without the only holder of a deletion, that deletion is lost like any other event.

**Test.** `ALineThatWasDeletedAfterTheBackup.IsNotShownToTheReopener`, with four kinds of reopener.
