# A napper hands on chat that was deleted while it slept

**Found by** reading the exception that lets a napper serve the log in an outage.

**How it showed.** With the servers down, a member who had missed a line and its deletion got the line from one who had missed only the deletion.

**Cause.** Doubt ends after 1.5 s in company if no keeper answers, and text then went to any run whose join was applied.

**Fix.** Only an appointed moderator can delete. So until it knows of a host again, such a member withholds text unless every other moderator on its roster has since shown a log that is no longer than its own. It still tells the asker who is muted.

**Not taken.** Entries without their text would reach the application as `forgotten`, for good, though most naps miss no deletion.

**Tried.** Waiting for moderators who had left too, since one may have come and deleted meanwhile. A guest's blip then stopped its chat for a whole outage, in any call that had a second moderator.

**Cost.** If a moderator has vanished, and all who hold a line have napped or been alone, whoever lacks it gets no later event or line until the servers return.

**Tests.** `StaleMembers.NorToOneWhoMissedTheLineWhileTheServersAreDown` and `.ANapperHandsOnALineOnceEveryModeratorHasShownThatItStands`.
