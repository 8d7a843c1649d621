# A voter is seated before its folder names its run

**Found** by reading [the fix for two second devices](two-second-devices.md), and then shown in a story.

**How it showed.** A member of three restarts with an intact folder, and its disk hangs. It gets a seat again, and the power fails for all. If one other folder is then lost, which a
call must survive, the call waits for good for a folder that is there.

**Cause.** The restarted member reported its old log as stored, which was enough for a seat. The write that adds its run to the folder was still under way. So that folder passed for an old one, and only one such counts.

**Fix.** A member reports nothing as stored until its folder names its run.

**Test.** `PowerCutAfterARejoin`, which failed without the fix.

**Cost.** A restarted member waits for that one write before it gets a seat. A newcomer does not, since its first write names it.
