# A napper hands on chat that was deleted while it slept

**Found by** reading the exception that lets a napper serve the log in an outage.

**How it showed.** With the servers down, a member who had missed a line and its deletion got the line from one who had missed only the deletion.

**Cause.** Doubt ends after 1.5 s in company if no keeper answers, and text then went to any run whose join was applied.

**Fix.** Only an appointed moderator can delete. So until it knows of a host again, such a member withholds text unless every other moderator on its roster has since shown a log that is no longer than its own. It still tells the asker who is muted.

**Not taken.** Entries without their text would reach the application as `forgotten`, for good, though most naps miss no deletion.

**Tried.** Waiting for moderators who had left too, since one may have come and deleted meanwhile. A guest's blip then stopped its chat for a whole outage, in any call that had a second moderator.

**A second fix.** That list was taken from the roster as the doubt began, and any run's word struck a name from it. It is now read from the log as that stands, so it has a moderator whose promotion is learnt later. Only a run whose join is applied counts, since another may have lost its folder. And one who has really slept waits for moderators who had left too.

**What is left.** One who stayed awake but heard nobody does not wait for those. It sees the same in a blip during an outage, after which chat must go on: `StaleMembers.OneWhoHeardNobodyCannotTellWhetherAModeratorCameAndWent` plays both, the leak as an expected failure. One who lost its company and its host at the same moment could wait as a sleeper does, but the member in that test was alone before, so the leak would stay.

**Cost.** If a moderator has vanished or restarted (or, for sleepers, has left), and all who hold a line have napped or been alone, whoever lacks it gets no later event or line until the servers return.

**Tests.** `StaleMembers.HandOutNoDeletedLineToOneWhoMissedItWhileTheServersAreDown` and `StaleMembers.ANapper*`.
