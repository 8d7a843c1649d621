# Why two disks of three do not resume

## The problem
In a council of A, B and C, let C go for good and B restart with its disk intact, before C's seat has
been taken away. The call then stops for ever, although A and B hold everything. The outside check
met this once in about 270 calls. We asked whether other members' logs could vouch for B's disk.

## Why not
Compare two pasts.

1. A and all members without a seat lose touch with B and C for a second. C dies, and B restarts with
   its disk intact.
2. The same, but in that second B and C elect a host and acknowledge a message. B restarts with a disk
   from before that.

The second has only one bad disk, so the message must survive, and only C has it. Yet every disk and
every memory that is left is the same in both. So whatever resumes in the first loses the message in
the second. It makes no difference that A was the host, or that it has never restarted. A test in
`tests/log/council_test.cpp` plays the second past.

## The options
| option | verdict |
| --- | --- |
| Members without a seat as witnesses | They agree with A in both pasts |
| Acknowledge only once a witness has a copy too | That is a fourth voter, and a commit needs three. Three seats are taken in calls of three, which have no witness, in calls of four, and to outlive a region. There the witness lives in the host's region, and its loss would stop the call |
| Trust B if it is back before its last lease ran out | That is about 200 ms, less than a restart takes |
| Trust any disk that is not empty | Gives up the promise for old disks |

## The choice
The limit stays. It needs both faults before the silent voter is replaced, which takes a second, or
[30 s](absent-voters.md) where nobody can take its seat, and the call resumes if C ever returns.
