# The backup sends sound ahead of a takeover

**The problem.** At a host's death the median listener's gap was 165 ms, against a target of 150. [The table of phases](where-a-death-goes.md) showed two parts: the backup waits 125 ms, so that a Wi-Fi scan at the root changes nothing, and its first packet then takes a trip to the root's other children. Those children had given the root up at the same moment as the backup, and only waited for that trip.

**The options.**

| design | verdict |
| --- | --- |
| The backup takes over one trip sooner | [Tried before](sound-first-at-a-change.md#what-was-tried-and-not-kept-an-earlier-takeover). The median was 145 ms, but a pause of 100 ms changed the root twice |
| A child plays the backup's audio while it keeps its parent | Not built. It would accept media from two sources, which the first promise forbids |
| The backup sends audio under the epoch that it is about to take | Not built. A child that swaps is then fenced from the old root even if the backup changes its mind. Its label would also be better than its parent's, so a lost message could allow a loop |
| **The backup sends audio under the old epoch, and a child swaps to it at its own limit** | Chosen |

In the chosen design nothing is decided early. The backup's pulses carry the speakers' uploads from about a round trip before it would take over. A child keeps the newest such pulse, and uses it only when its own wait is over. It then swaps to the backup as to any standby, so it still has one parent at a time, and the checker is unchanged.

**No loop.** The backup and its siblings have equal labels, and a swap needs a better one. So standing in counts as half a hop. A member that has stood in under its present label accepts no tie, which keeps the order strict even if two members each believe that they are the backup. A child that got one more beacon than the backup must wait for the takeover, as before.

**A mistake.** The first form also sent ahead what a relay had passed up for its child. The backup then forwarded media from a member that was neither its parent nor the speaker, and a search of 1,000 calls with pages counted `two_parents` twice. It now sends only what comes straight from a speaker.

**The gain.** These are simulated, as the median and p99 in ms, on the same calls before and after.

| calls | before | after |
| --- | --- | --- |
| `real-calls`, five TURN regions, 100 calls of seed 7301 | 168 / 397 | 133 / 315 |
| `all-phones`, 10 calls | 201 / 1,130 | 143 / 532 |
| `host-loss-wired`, 15 calls | 88 / 154 | 86 / 137 |
| `host-loss-bursts`, 15 calls | 573 / 1,098 | 508 / 1,097 |

The first form stood in whenever the backup missed the root. Under long bursts, where the backup waits much longer, children then moved for nothing, and changes of parent in `host-loss-bursts` rose from 176 to 209 an hour. It now stands in only when a takeover is near. The last three rows are of the first form, and the first row is the same for both.

**The cost.** A pause that ends just after the limit used to make the backup take over and yield again, with nobody moving. Now the children have followed it, so it stays the root. In 15 calls of `wifi-scans` the root changed 4 times instead of 3. Pictures are not sent ahead, so they follow the sound by a trip.

## A backup that leaves as the root dies

Such a backup neither took over nor fell silent. The roll call waits for anyone ahead who is alive, so the gap was 1.2 to 1.9 s. A member's answer to a hail now says that it is retiring, and the others pass over it.

## A backup that was followed, and did not take over

In 300 calls of `real-calls`, the second longest gap at a host's death was 610 ms. The backup had begun its bridge, and its siblings had swapped to it. Their accusations then told it of bursts, so it put off its takeover and stopped the bridge. But a child that has swapped accuses no more, so the accusations were stale when the wait was over. The backup took over only by a roll call.

| change | host's death, p99 in ms | `host-loss-bursts`, 40 calls: the median gap; roots and hosts an hour |
| --- | --- | --- |
| None | 504 | 565; 180 and 127 |
| The backup takes over when such a child renews its slot | 504. A child renews nothing while it claims. | unchanged in 10 calls |
| A claim that stands keeps the accusations fresh | 377 | 565; 180 and 127 |
| **That, and a backup that has bridged and is claimed does not sit out bursts** | 373 | 504; 193 and 130 |
| The fresh claim, and bursts under 60 ms foretell nothing | 373 | 459; 214 and 146 |
| The same for bursts under 80 ms | 373 | 442; 230 and 156 |
| The accusers' limit counts 1.2 times, and not 1.5 times | 504 | unchanged in 10 calls |

Ignoring short bursts gains no more here, and costs a fifth more roots where bursts are long. The p99 is of one seed, and rests on two or three calls.

What is left in the last 2% has four causes, of about one call each. The backup is not a child of the root, so it notices later. It has no room for the last orphan. The talker's first packets to the new root wait in its own hop. Or the call is all phones on mobile networks, where a claim takes 150 ms and the mended tree is too deep for a while.
