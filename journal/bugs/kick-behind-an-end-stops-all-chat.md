# A kick behind `end` stops everyone's chat

**Found by** a test from outside, of random calls. 0.5.0 did not have it.

**How it showed.** In an outage the chair wrote more than a datagram of chat, sent `end` and then kicked someone. When the server was back, those requests and everyone's chat got no answer.

**Cause.** Chat is held while a kick waits, the kick stood behind the `end`, and `end` passes no chat. `delete_chat` made the same circle.

**Fix.** A line that its author's own kick waits for is not held.

**Cost.** Such a line can be stored just ahead of another moderator's kick that it followed, whose target may then read it.

**Test.** `KickBehindAnOrderThatPassesNoChat.HoldsUpNobodysRequests`.
