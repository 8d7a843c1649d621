# A mute that had been obeyed was called refused

**Found by** a test from outside, and by one recorded call with random faults.

**How it showed.** A mute switched its target's devices off while it waited, and was then answered `refused`, which promises that a request never took effect.

**Cause.** The answer became `unknown` only if the mute had been handed to the members. But the host and its deputies also obey a mute that is in the log and not yet committed, even behind an `end`, which then makes it lapse.

**Fix.** A mute that has been offered is `unknown`, unless its own entry was refused in the only term in which it was offered.

**Cost.** A mute that crosses an `end` is `unknown` even if no host had logged it.

**Test.** `LateOrders.AMuteThatWasObeyedAsItsMeetingEndedIsNotCalledRefused`.
