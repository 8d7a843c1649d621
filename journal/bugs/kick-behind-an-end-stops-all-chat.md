# A kick behind `end` stops everyone's chat

**Found by** a test from outside, of random calls. 0.5.0 did not have it.

**How it showed.** In an outage the chair wrote more than a datagram of chat, sent `end` and then kicked someone. When the server was back, those requests and everyone's chat got no answer.

**Cause.** Chat is held while a kick waits, the kick stood behind the `end`, and `end` passes no chat. `delete_chat` made the same circle.

**Fix.** A line that its author's own kick waits for is not held.

**A second fix.** A test from outside showed that such a line then passed another moderator's kick, whose target read it. A kick that has a number waits for no chat, so it holds every line again.

**Cost.** If both moderators' kicks stand behind their own chat and an `end`, one's line can still pass the other's kick.

**Test.** `KickBehindAnOrderThatPassesNoChat.HoldsUpNobodysRequests` and `.LetsNoLinePassAnothersKick`.
