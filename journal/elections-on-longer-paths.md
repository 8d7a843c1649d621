# Elections when every path grows longer

This is from when media needed the host's lease. [election-timers.md](election-timers.md) has what replaced it.

## The problem
Half of the calls in which the random search found an orphan had 300 ms added to each trip. That
looks like a dead host, so an election follows, with round trips that are known as 30 ms and are 650.

To see many of them, we struck 1,500 calls of 3 to 10 with that delay and 20% loss, killed half of the
hosts half a second later, and sent in a newcomer. In 46 calls someone went 6 s without media.

## What was wrong
- **A split vote ran to its end.** Lower ranks waited one old round trip for the heir, and then stood
  too. On the heir's ballot they gave way, but the votes that they had collected were spent, so nobody
  won, and the round lasted over 2 s. The candidate that is left now asks again once all who backed
  the pre-vote have answered.
- **A candidate gave up while its votes were on their way**, and stood again on suspicions that were
  older than its own ballot. Such a suspicion now lengthens the round.
- **A late ballot's refusal counted for the next term.** It is refused under the voter's newest term,
  and the candidate then ignored that voter's real vote. The echoed stamp tells them apart.

| change, each on top of the last | calls with an orphan, of 1,500 |
| --- | --- |
| none | 46 |
| the host is an anchor ([nat-and-rendezvous.md](nat-and-rendezvous.md)) | 59 |
| the second and third faults above | 54 |
| the run-off | 13 |
| newcomers get the map before their first ask | 7 |

Only the last two steps stand out from the noise. Later, newcomers were made to knock more often, and
a restarted one to learn its incarnation a round trip sooner.

## What failed
We let a voter defer for as long as a better one's suspicions kept coming, since its ballot follows
straight on them. That gave 53 calls against 54, and was dropped.

## A second round
A million more calls left 46 with an orphan. Most had the delay for over 3 s, so we ran only such
calls, which are 0.85% of the search. We also struck 3,000 calls of 4 to 10 as above, with the dead
hosts restarting. These counts are of that workload, on the seed that we developed with.

| change, each on top of the last | calls with an orphan |
| --- | --- |
| none | 118 |
| a candidate gives way to a newer log and gives up when refused; old suspicions do not count | 106 |
| joins go in before the first commit, and any member tells the incarnation | 63 |
| voters send newcomers to their candidate | 21 |
| a slow joiner hails | 11 |
| an orphan keeps a slot at the heir | 7 |

| calls with an orphan, on fresh seeds | before | after |
| --- | --- | --- |
| those 3,000 | 135 | 9 |
| 1,500 of them, with half of the members behind symmetric NATs | 182 | 80 |
| the 34,162 delayed calls of 4,000,000, search seed 6270 | 101 | 65 |

The search gained less than on the seed that we traced, where 27 fell to 11. In 26 of the 65 an uplink
was capped too. In most such calls that we measured, one member sent two to four times its uplink,
mostly as media. Ten had over 25% loss, and nine had two elections or more.

`host-loss.toml`, `evening.toml` and `loss-20.toml` did not move beyond their noise. The gap's p99 in
`regional-outage.toml` (1,200 calls, under 800 samples) rose on four seeds of five: 967 to 1,040, 762 to 795,
762 to 1,065, 639 to 1,163, and 1,294 to 1,278 ms. We have not found the cause.

| dropped | why |
| --- | --- |
| Media before a rejoin commits | Not tried. A generation needs the join's position, and an old disk would repeat one |
| Guessing the incarnation from the disk | No gain beside the members' hint |
| Timing rescues by the hails' round trip; quicker asks for cards; a later back-off; taking a restarted host for dead | 26 to 30 calls of 16,935 with or without each |
| Asking a relayed parent without a hail | 143 calls of 3,000 against 152 |
| Seeking until some member knows of a host | Neither traced call was saved, and the wire ratio rose by 2% or more |
