# Children stay with a parent when every uplink is capped at once (open)

**Found by** the checker, in `scenarios/variants/sudden-caps.toml`.

**How it shows.** Every uplink falls to 1.3 Mbit/s within 3 s. In 35 of 500 such calls a parent is `overbooked`: for over 3 s it keeps more children than that carries.

**Cause.** Twelve of those calls were traced. In about half, the parent's own video comes in fits and starts, since everyone above is capped too. It overloads its link for under a second at
a time, so no trial starts, or one starts late. In the others the trial has ended and the parent sends little but audio. Its children have nowhere to go, and the checker still books whole pictures for them.

**What failed.** Failing calls of those 500:

| change | calls |
| --- | --- |
| none | 35 |
| a trial of loss judges by what was sent over the last half second; every trial does | 30; 33 |
| the room is what got through, during a trial with loss; during every trial | 34; 37 |

None is beyond chance, and none was kept. [Remembering an overflow](../talker-first.md) mended four fifths, but cost video under bursts.

**Test.** `KnownIssue.ChildrenLeaveAParentWhenEveryUplinkIsCappedAtOnce`, an expected failure.

The shipped scenario's test played one such call, so any change of timing could fail it, and twice did. Of 200 calls, 17 fail in 0.4.0 and 12 in 0.5.0.
`SuddenCaps` now plays 30 in its place, of which two fail. It allows five, and no other violation. That is a bound on the bug, and no fix.
