# The search of meetings

`lanternhall search` drew no fault of over 9 s, so it never reached the end of a meeting. `--meetings` is a second family of calls. The first family's calls keep their numbers.

Each call plays three episodes: `end` with an absentee, all leaving, all vanishing for a minute or six hours, a stranger who finds nobody, lines in a long cut, a chair who oversleeps, all lids shut, an office offline, a power cut, a long outage with restarts, leaves, naps and orders, and a
deletion or new invite by a moderator who was promoted unseen. Its links neither lose nor stall, and it has no NATs, since the first family covers those. It draws no `unban` and no `set_council`.

A scenario file could not say "wait until they have all left", so the episodes are code. They know where each boundary must fall. Whatever can be judged without that knowledge is in the checker's `MeetingRules`, and
so holds in every story and scenario too:

- A meeting ends only by `end`, by an empty roster, or after a long time with no host. Nothing but leaves and the ends of mutes follows, and the next begins with nobody present. A server that has lost its disk may take any break for a long one.
- A mute ends unasked only after `end`, everyone's goodbye or six hours with no host, and it must have ended after the first two. It never comes back.
- A newcomer is shown no event of an earlier meeting, and gets no media that was captured in one. Nobody new is given text from before a newcomer who found nobody.
- A line is not stored after the end of the meeting in which it was written.
- A run that starts after a deletion is given none of that text.
- `unknown` is an answer only for a run that skipped events, or that ends before the log has signed it off. A run that ends has answered everything.

That the keeper and the ledger admit the same people is checked by its effects, and not after every entry: the first to come to an empty call has only the keeper to go by.

## Results

Three old bugs are planted in `tests/planted`. Of 100 calls, an `end` that marks no boundary shows in 12, a newcomer who ends a live meeting in 7, and a promotion that the keeper misses in 5.

Under the rules of 0.6, four are planted. Of 100 calls, silence that lifts orders shows in 56, an `end` that marks no boundary in 12, a missed promotion in 13, and a newcomer who ends a live meeting in 2.
Seeds 88231 and 550917, with 1,800 calls, had no leak and no lifted order. One call of the first showed a mistake of the checker, which did not count the goodbye of a member who had been kicked and let back.
In 7 of the second's 1,200, a member went over 6 s without a host or media, against 7 of 2,000 on another seed under 0.5.1. The two traces that were read are of a newcomer who arrives as all the sleepers wake.

Later, seeds 6650101 and 6650102 were run once, with 2,000 and 8,000 calls and no pages. They had no leak, lifted order or lost event.
In 30 calls a member went over 6 s without a host or media. In two (3624 and 7224 of the second), [the last host ended a live meeting](bugs/last-host-ends-a-meeting-that-went-on.md).
In three, a leaver was answered `unknown` under a working host. Only call 502 of the first was traced: its time to leave ran out 0.4 s after an election, so the answer was true.

The rest is of 0.5.1. Seeds 901 to 908, with 500 calls each, were run once, after the fixes. They had no leak and no wrong order. Eight calls had a member without a host or audio for over 6 s. One meeting was split by a sleeper who woke as the
server returned (903, call 498). One failure is the script's own: the timer of an earlier nap woke its sleeper (902, call 113). That timer is mended, and call 498 no longer fails, though its cause was never traced. Of 4,000 later calls, one [ended a meeting twice](bugs/woken-voters-end-two-meetings.md).

Seeds 77001 to 77080, with 250 calls each and no pages, were run once on d62ee89e. None of the 20,000 broke a rule of meetings. In 78, a member went over 6 s without a host (28) or media (50, of which 7 did not say so).
None is mended. Eight traces were read, and they show three situations:

- All members wake and regain their network over some seconds, and no election succeeds in time (77001, call 4).
- In an outage, a member leaves or restarts, and the others then hear nothing (77003, calls 74 and 223).
- A newcomer arrives 3 s before all the sleepers wake, is elected, and hears nobody while it says `connected` (77006, call 81).

Seeds 99101 to 99110, with 2,000 calls each and no pages, were run once on 12e3114d. Of the 20,000, 54 failed:

| rule | calls | seed and call | state |
| --- | --- | --- | --- |
| No media for 6 s | 39 | | Open. Of 16 such calls of seed 88001, about 14 had given the floor to a member who only listens after a restart in an outage. |
| No host for 6 s | 10 | | Open. [One cause](bugs/sleep-in-an-outage-delays-the-next-host.md) was mended before this run. |
| A newcomer got 80 ms of an earlier meeting's media | 1 | 99106, 1686 | [Mended](bugs/meeting-that-freezes-with-its-server.md) after this run. |
| A member was told that fresh chat was forgotten | 1 | 99103, 945 | [Mended](bugs/member-whose-kick-lapses-loses-chat.md) after this run. |
| One who had seen its own leave got `unknown` | 1 | 99108, 922 | Mended. The member had been dropped, and a link told it of its kick before the log did. That notice names the join that it ends, which shows that nothing was stored since. A kick that only the keeper reports still leaves the answer `unknown`. |
| A member was not shown an unsaved line | 1 | 99102, 1243 | Its author's kick and unban both waited, and the reader had restarted. The lists that carried those were [replaced](carried-orders.md) before the cause was found. A story with the same steps passes now, and was not run before. |
| Media went to a member after its kick was applied | 1 | 99104, 1003 | Mended. Its parent had restarted, and went by an unban that it held but had not applied. Call 157 of seed 41001 fails without the fix. Four tries at a story did not, since the parent must apply the kick alone while the unban waits for its disk. |

In three of the stalls, the member did not say so. One call broke a rule of meetings. The search was not run again after those two fixes. Before it, 5,000 calls of seed 88001 found [another](bugs/newcomer-ends-the-meeting-that-let-it-in.md), and 2,000 with `--pages`, of seed 88002, had 12 stalls and nothing else.

With `--pages`, 18 of 400 calls [left a device on](bugs/sleepers-who-talk-on-are-heard-in-the-next-meeting.md). Others were the script's fault: it restarted the pair who were to hear each other through an outage, but no link to a page opens without a server.

Three findings of the first family were the checker's mistakes. It kept an admission after `turn_away`. It blamed a stranger for applying the log that opened the door. And it bound a newcomer by a mute whose end, with its
meeting, nobody had been shown.

In 99104:1003, the receiver had been unbanned and had joined again 23 ms before. Its parent had applied the kick, and not yet the join. That call, 99108:922 and 99102:1243 fail on 0.5.1.

Seed 9120331 was run once on 87c52bc2, with 4,000 calls, and seed 9120332 with 1,500 after [one stall had been mended](bugs/sleepers-do-not-look-for-the-new-host.md). Neither had a leak, a lifted order or a lost event.
Ten and three calls stalled. Of the first ten, six had that stall, and in the other four the floor was with a member who only listens after a restart in an outage.
Two leavers were answered `unknown` under a working host (1525 of the first, 309 of the second). The time to leave of each ran out within a second of its finding that host, so the answers were true.
In call 3933 of the first, a member restarted twice in an outage while a mute of it waited. Its folder held an unconfirmed join of the run between, so it could not rule out another device, and did not even listen.
