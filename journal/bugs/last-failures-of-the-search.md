# Six calls of the search in which no host is left (open in part)

**Found by** the random search at b559ea9. Each is given as seed/call, of 10,000. The causes were read from the traces, and each was then played as a story in `tests/stories`.
No event is lost in any of them.

## `silent_failure`

In all four, the peer says `disconnected` 5 s after the last moment at which, by what it was told, a host could acknowledge. That word was true. The checker starts its 6 s earlier.

| call | what happens | seemed late by | story in `LastHost` |
| --- | --- | --- | --- |
| 107336/3447 | Of the two voters that the host needs, one is cut off, and the other dies 50 ms before that one is back. Each has answered for the time until that death, so an event of then could be committed. The checker wants both in reach at one moment | 0.1 s | `WhoseVotersAnsweredInTurnSaysDisconnectedInTime` |
| 107337/5062 | The host is cut off with its majority, loses that, and returns while it is leaving. A member then learns that it was able 1.1 s after the cut. The checker allows for such word only from a peer that stays | 0.04 s | `ThatReturnsAsItLeavesIsMissedInTime` |
| 107303/3623, 107309/9015 | Hosts commit, and hand over within a second, to follow the root or to sleep. Then the majority dies. The checker counts from before the first of them, since it excepts only transfers that were ordered | up to 1.1 s | [Since mended in the peer](brief-hosts-put-off-disconnected.md) |

**In the first two the checker was wrong, and the peers are unchanged.** In the first two stories a line of chat is acknowledged over a second into the time that the checker counted as having no host (`LastHost.Acknowledges*`).
In the third, each host commits. To pass, a peer would have had to say `disconnected` under 4 s after a host had served, where the manual says 5 s.
A member without a seat hears of its host only every 2 s, so it would then have said so in many ordinary elections.

Two of the checker's clocks now start where its own documented rule says:

| case | the clock starts |
| --- | --- |
| Voters answer in turn | At the last moment after which a majority was in reach, each at some time |
| A leaving host returns | When that host was last able, as it already did for one that stays |

**The earlier limit** stands as two expected failures, `LastHost.KnownIssue*`: counted from the first fault, the word comes after 6.2 and 6.3 s. To pass, a peer would have to give it 4.7 s after a host had served. The checker also begins anew at each fault that takes a host away. `LastHost.HostsThatDieInARowPutNothingOff` counts from the first, and passes.

**Later,** those two expected failures were replaced. They counted 6 s from a fault after which the call still served the very member that they watched. Their replacements play the same faults, with a line of chat written 1.2 s after the first. That member must get the line, and must say `disconnected` within 5.2 s of the last fault. Saying it sooner for everyone was not tried, for the reason above.

**Undone.** For the third, the clock was made to start at the last brief host once the majority was gone. A second reader showed that this forgave
all earlier time whenever the majority was out of reach for one tick: 20 s of hosts that never served passed unseen.
`Roles.AMajorityThatComesAndGoesDoesNotExcuseHostsThatNeverServed` now guards against that.

**Wrong guess.** The second at first took the word of any leaver. `Roles.AHostThatNobodyHearsOfIsNoReasonToSayNothing` failed at once, so it is only the host that the peer names.

## No host at the end

**Calls** 107306/6356 and 107315/5647.

**Cause.** The host of two hands over. Its successor crashes as it is elected, and the old host then loses its folder, or goes back to an old one. The successor's disk has no entry of its own term, so for all that it knows the old host went
on alone and acknowledged more. Both say `disconnected`, and name that folder. In the story, the pair does go on if the successor lives 250 ms longer.

This is the [wait of a pair](../../docs/limits.md#events-and-orders) whose host has lost its folder. The search excuses it 2,019 times in the same calls, but asks only about whoever was elected last.

**Not changed.** Going on could use an index again that the lost folder had acknowledged.

**Test.** `APairOutlivesItsOldHostsFolderThoughTheNewOneCrashedAsItWasElected` is expected to fail.
