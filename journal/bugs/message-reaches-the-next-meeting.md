# A message reached the next meeting

**Found by** a test from outside.

**Symptom.** A bot stayed between two meetings, and handed a message of the first to a newcomer in the second.

**Cause.** A message expired only with time.

**Fix.** A message names its meeting, and is dropped once a later one has begun. A member of 0.6.0 leaves that field out, so its message counts as of the meeting in which it arrives. A bot that still runs 0.6.0 can therefore still pass an old message on.

**Test.** `Messages.ThatABotHoldsDoNotReachTheNextMeeting`.
