# Six calls of the search in which no host is left (open)

**Found by** the random search at b559ea9. Each is given as seed/call, of 10,000. The causes were read from the traces, and each was then played as a story in `tests/stories/known_verdicts_test.cpp`.
No event is lost in any of them.

## `silent_failure`

In all four, the peer says `disconnected` 5 s after the last moment at which, by what it was told, a host could acknowledge. That word was true. The checker starts its 6 s earlier.

| call | what happens | late by | expected failure |
| --- | --- | --- | --- |
| 107336/3447 | Of the two voters that the host needs, one is cut off, and the other dies 50 ms before that one is back. Each has answered for the time until that death, so an event of then could be committed. The checker wants both in reach at one moment | 0.1 s | `AHostWhoseVotersAnsweredInTurnIsDisconnectedInTime` |
| 107337/5062 | The host is cut off with its majority, loses that, and returns while it is leaving. A member then learns that it was able 1.1 s after the cut. The checker allows for such word only from a peer that stays | 0.04 s | `AMemberToWhomALeavingHostReturnsIsDisconnectedInTime` |
| 107303/3623, 107309/9015 | Hosts commit, and hand over within a second, to follow the root or to sleep. Then the majority dies. The checker counts from before the first of them, since it excepts only transfers that were ordered | up to 1.1 s | `AMemberWhoseHostsHandedOverInARowIsDisconnectedInTime` |

**Not changed.** To pass, a peer would have to distrust a host that has just committed, and would say `disconnected` in calls that work. The checker is left as strict as it is, since a looser rule could miss
hosts that come and go and never serve.

## No host at the end

**Calls** 107306/6356 and 107315/5647.

**Cause.** The host of two hands over. Its successor crashes as it is elected, and the old host then loses its folder, or goes back to an old one. The successor's disk has no entry of its own term, so for all that it knows the old host went
on alone and acknowledged more. Both say `disconnected`, and name that folder. In the story, the pair does go on if the successor lives 250 ms longer.

This is the [wait of a pair](../../docs/control-log.md) whose host has lost its folder. The search excuses it 2,019 times in the same calls, but asks only about whoever was elected last.

**Not changed.** Going on could use an index again that the lost folder had acknowledged.

**Test.** `APairOutlivesItsOldHostsFolderThoughTheNewOneCrashedAsItWasElected` is expected to fail.
