# Minutes from before a reopening keep deleted chat

**Found by** a test from outside, of the fix that offers a forked log's minutes.

**How it showed.** After "Delete all chat", the preview still offered those lines from the log that was set aside.

**Cause.** Each log was read alone.

**Fix.** A deletion that a later log has, and an earlier one lacks, clears the earlier one's chat.

**Test.** `MinutesOfTabs.FromALogThatWasSetAsideLoseTheirChatToALaterDeletion`.

**Cost.** None.
