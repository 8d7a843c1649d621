# A removed member's minutes have him still there

**Found by** a test from outside, of the minutes.

**Cause.** He may learn of the kick from a refusal, and never get its event.

**Fix.** The state `kicked` ends his stay, at an unknown time, and adds a line, which the page stores. A first fix took it from the profile, and so put a removal in his absence into the last meeting that he attended.

**Tests.** `MinutesTest.TellOfARemovalWhoseEventNeverCame` and `MinutesOfTabs.TellOfNoRemovalThatCameAfterTheirMemberHadGone`.

**Cost.** None.

**Caused by that fix.** Someone who was allowed back had the removal twice, once undated. The note now gives way to the logged kick: `MinutesTest.TellOfARemovalOnceThoughItsEventComesLater`.
