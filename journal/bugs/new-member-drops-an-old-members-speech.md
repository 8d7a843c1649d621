# A new member dropped the speech and the probes of an old one

**Found by** a test from outside, with the real 0.6.0 beside this release. No release had this bug.

**Symptom.** Under a root of 0.6.0 that was 60 ms from the speaker, a new listener got none of 500 packets, and said `connected`. In calls that are large enough for links on demand, new members dropped the probes of old ones.

**Cause.** Three changes to messages had been made as if no release had to understand them. Audio's tag lost its time to the root, and a reader then refused a tag that had one. A packet's age became that at departure, where 0.6.0 states that at arrival. A probe's note gained a fixed field. The tests of upgrades used a made-up release on loopback, where that time is always zero.

**Fix.** The time to the root is read and passed on again, since old members judge late speech by it. The note's field is an extension. A stated age includes half of the least round trip, which an old receiver takes as it is, and a new one replaces with its own measure.

| option for the age | verdict |
| --- | --- |
| State it at departure, and accept the error beside old members | Each hop from an old sender counts twice, so distant listeners would say `disconnected`. |
| Mark each datagram with its meaning | No header has a spare bit that 0.6.0 ignores. |
| Add half of the smoothed round trip, as 0.6.0 does | The two ends disagree about it behind a queue, which is why [the age was changed](../one-age-of-audio.md). |
| **Add half of the least round trip** | Both ends measure nearly the same. From an old sender, half of a queue counts twice. |

**Tests.** `tests/upgrade/test_mixed_media.py`, and `ReleasedMessages`.
