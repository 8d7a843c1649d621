# An empty server with an old date revived a deposed host

**Found by** a test from outside, of servers' clocks.

**How it showed.** A lone server lost its disk and booted a year behind. The founder woke, and had a line acknowledged under an index that a later host had used.

**Cause.** Eras are named by dates, and only an earlier one was fenced.

**Fix.** Every other era is fenced. A receipt exposes a loss if it is of the present era, or of one that this disk is not known to have outlived. A run that cannot be named by the date gets a random step, so two runs from one backup differ.

**Tests.** `WrongDate.AnEmptyServerWithAnOldOneRevivesNoHost`, and the two after it.

**Cost.** If nobody shows a receipt in that first run, one that is shown later costs a second reopening.
