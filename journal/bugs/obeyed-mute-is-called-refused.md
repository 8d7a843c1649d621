# A mute that had been obeyed was called refused

**Found by** records of real processes under random faults, in 2 of 9 calls.

**Symptom.** A mute waited during an outage, and its target switched its devices off. The log then did not take it, because an `end` came first or its author no longer stood in. Its author was told `refused`, which promises that a request never takes effect.

**Cause.** A mute of a microphone already got `unknown` in that case. A whole mute did not, since it used to end by itself when it was not stored. That stopped being true when a mute began to switch a program's devices off until it asks again.

**Fix.** All three kinds of mute get `unknown` once they have been handed to the members, and the text goes on to say why the order was not stored. The checker still holds such a mute to staying out of the log.

**Test.** `AWholeMuteThatWasObeyed.IsNotCalledRefusedIfAnEndIsStoredFirst`.

**What failed.** The first fix gave `unknown` even if the target had left and someone else had taken its name. Two tests of orders showed that, and such a mute is refused again. If the one who left had obeyed it, only its own folder shows that.

**Left.** A voter also obeys a mute that is in its log but not yet committed. Under the council `members`, by reading, such a mute could be lost with its host and then be refused by the next. That has not been seen.
