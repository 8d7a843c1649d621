# A log that was set aside met a newcomer, and turned the real call away

**Found by** independent testing of upgrades on real processes, 3 of 3.

**How it showed.** The last leaver opens her `set-aside-*` folder to read it, while a newcomer waits for the next meeting. The stray branch admitted the newcomer, and was then where people had met last. The real folders stopped as forked.

**Cause.** Such a folder was opened as a full member of the call. [Its own mark](reading-a-set-aside-log-ends-the-call.md) had removed what kept it from resuming.

**Fix.** It derives keys of its own from each invite. So it meets only other such folders, which a branch of several voters needs in order to be read.

**What we got wrong.** The first fix changed only the id at the rendezvous. A newcomer that had just met the real folder at the same port still got in.

**What is left.** Only the name tells such a folder. A former member that calls the reader's address is still known by its identity, and then the two branches are compared as any fork is.

**Test.** `test_a_newcomer_who_waits_does_not_meet_a_log_that_was_set_aside`.

**Cost.** To go on with such a branch in earnest, and invite others to it, the folder must be renamed.
