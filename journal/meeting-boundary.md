# The meeting's boundary

Five places guessed that a meeting was over, and six each carried out a part of ending it.

## Decision

- **The ledger ends a meeting**, in `Ledger::end_meeting`: at `end`, at an empty roster, or at a host's mark. Its members can then only leave.
- **A host begins the next.** It drops whoever is left, itself included, ends their mutes, and logs `kNextMeeting`. Only then can anyone join. The keeper's boundary and the newcomers' snapshot follow the ledger's position.
- **Only an election's winner marks an end**, and never one that has gone on hearing other members. Under `members`, one such voter prevents it too.
- **A returning run names the end that it has applied**, and says whether it stayed with others. If so, its meeting's mutes and limits stand again. It keeps its requests and devices only if a mark split that meeting.
- **Rules have a version**, which each council entry names. Entries of 0.5.0 keep their verdicts, and so their indexes.

## What cannot hold

A stranger and the server see the same whether the members have gone or are meeting out of reach. Any finite wait can split a meeting, and an endless one blocks next week's. So the wait is short, and a split is made
harmless to the orders. The ledger keeps those of the last four meetings that nobody ended.

## Tried

| Option | Result |
| --- | --- |
| The rules as a last byte, absent in old entries and snapshots | One that had lost its last byte passed for an old one, as two tests of damage showed. A flag now announces it. |
| Emptying the roster at `end` | Not built. The tree and the host's list follow the roster, so members would lose their way to the `end` itself. |
| Moving the boundary at the next meeting's first join | Not built. Newcomers start after the boundary, so nobody else would see that join. |
| Waiting 6 s before every mark | Not built. The first to come each week would pay it, whenever someone had closed a tab. |
| Waiting 6 s after an outage, a sleep, or word from a listed member | 15 stories failed, most by recovery's bound of 6 s. The wait is now 4.5 s from the outage's or the sleep's end. |
| The same wait after a lone server's restart | Seven candidates stood again at one instant, and two were elected in turn. That server already holds ballots for 4 s, and now takes those of meeting members first. |
| Leaving voters on the roster until they lose their seats | Not built. Their names would be shown to the next meeting. A dropped voter goes on voting, but hears its host, so it had to be made to knock. |
| Refusing all of a returning run's requests | Not built. A line typed just after waking would be refused, where `MeetingEnds.*` expect it to be saved. |

A wrong guess: signing everyone off cost a member who returns without its folder the events since its join. `Snapshots` now keeps its starting point into the beginning of the next meeting.

## The search

[The search of meetings](search-of-meetings.md) steers for boundaries. In 3 of its first 200 calls, someone who woke after `end` was elected, and held off a newcomer for 2 s while leaving. A host with nobody left to see off now gives way.
