# The host stays while bursts unseat roots

**The problem.** The host's role follows the root after 2 s. Under bursts of loss that last 200 ms on average, a living root is unseated about once a minute, and each time events paused for a change of host that gained nothing.

**The options.**

- *The host never follows an unplanned root.* The two roles would then stay apart for the rest of most calls. But only a root can hand over, and only a host knows who may succeed it, so transfers and the move to a better member would stop working.
- *It stays only while its own feed has long bursts.* This was chosen. The roles come together when the bursts are over, or when someone asks for a transfer.

A root gives its role back to a host that has not followed within 6 s, since it may be unable to host. The first trial removed that rule. The root cannot go by its own gauge of bursts instead, because a takeover is needless just when that gauge was too low. So the host says in its report that it stays. A story then showed that a host which had long been the root knew of no bursts, since a root has no feed. Any loss on its links now gives it 20 s to learn them.

**The gain.** In 20 small calls of tabs, with 10% loss in such bursts for 150 s, changes of host fell from 38 to 22 an hour in the trial. Roots went from 65 to 58, and sound did not change.

**What is left.** The target was 10. In seven traced calls, all the remaining changes came in the first 25 s. No gauge has learnt the bursts by then, so the new root stands for election at once, and the servers' probe of the host falls into the same burst. That is about one change for each onset of bursts, and not a rate. A longer probe would delay every real death.

**The cost.** A root on a mobile link that is unseated once also stays the host for those 20 s. If it dies then, sound goes on, but nobody is watching it as closely as a root, and a new host takes 1.2 s instead of 0.5. In `real-calls`, whose host dies 19 s into the call, that raised the p99 of the time without a host from about 0.8 s to 1.2 s (`--turn-regions 5 --seed 7301 --scale 0.1 --call small:5`).

A `transfer_host` while the roles are apart is refused as busy, and works a moment later.

## A later election was tried, and gained nothing

On later code, 17 calls with those bursts for 150 s changed their host 21 times an hour, which is still about once for each call. A new root stands as soon as the host has been silent for its silence limit. We let it wait up to a second longer wherever that limit showed bursts. In 60 small calls with 30 s of bursts, the host then changed 45 times instead of 47, so the change was not kept.

In three of six traced calls the first takeover came within about a second of the onset. No gauge has seen a burst by then, so nothing tells that silence from a death. Only a slower election after every death would avoid it.

## Why so many hosts stayed

In a seventh of the calls of `real-calls`, the host that died was not the root, and events then waited 1.2 s. We guessed that the rule for staying was too eager. But the traces showed that nearly all of those hosts had lost the root in the call's fourth second, with no burst of loss at all.

A member that states no uplink was paced at 20 Mbit/s until its first train. A founding phone sent its first keyframes and its newcomers' greetings at that pace, and put 250 ms into its modem. Its children reported a surge, and it [hushed](sound-first-at-a-change.md#a-faded-uplink-drained-too-slowly) itself for 400 ms, although the queue had drained by then. That silence looked like a death.

These are the first 11 s of 100 calls, of which 40 have only phones on mobile networks.

| change | calls with a needless root | sound that a member missed, ms |
| --- | --- | --- |
| None | 32 | 159 |
| The pace before the first train is 4 Mbit/s | 17 | 109 |
| A hush needs a link of under 1.2 Mbit/s | 7 | 65 |
| Both | 1 | 40 |
| A pace of 2.7 Mbit/s, and that hush | 3 | 53 |
| **A pace of 4 Mbit/s, and a hush needs a link that carries under 80% of its known rate** | 1 | 40 |

The hush exists for uplinks that fade, so each form was also run on 300 small calls whose talker's uplink fades to 400 kbit/s, on three seeds. The gap's p99 was 1,343 to 1,458 ms as it was, and 1,589 to 1,720 with no hush at all. With the limit of 1.2 Mbit/s it was 1,475 to 1,573, since the first reports of a fade overstate what gets through. With the last form it was 1,343 to 1,458 again.

In 100 small and medium calls, the p99 of the time without a host fell from 1,227 to 836 ms. The median gap in sound at a host's death rose from 133 to 139 ms, and that is a correction: the death of a host that was not the root had cost no sound, and had been counted. Seven other scenarios, with no member told its uplink, changed only within their noise.
