# A leaver could stop just before applying its own leave

**Found by** the story `BusyChat.AMemberThatLeavesHasAllItsAnswers`, when an unrelated change moved its timing.

**How it showed.** The leaver's last event was a chat line, although the host had logged its leave and told it so.

**Cause.** A member applies an event once its disk has it. In those few milliseconds, the host answered a repeat of the leave with "you have left", which stopped the peer at once.

**Fix.** That answer is ignored while committed events wait to be applied. The limit on leaving still ends a peer whose disk hangs.

**Test.** That story, unchanged.

**Cost.** None.
