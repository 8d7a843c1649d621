# The checker took a withdrawn notice of recording for a duplicate

**Found by** the random search: `--seed 90210771`, calls 1577 and 9112.

**How it showed.** `duplicate`: a member's "recording off" was applied, and nobody had asked for it.

**Cause.** The peers were right. A notice ends with the run that gave it, and the checker expects that if the notice stood, or had no answer, when the run stopped. It left out a notice that was answered `unknown`, as a leaver's can be.

**Fix.** That answer counts as none. Each such run still accounts for one "off" at most, and only after an "on".

**Test.** `NoticeOfRecording.WhoseFateALeaverNeverLearntIsWithdrawnByItsReturn`.

**Cost.** None.
