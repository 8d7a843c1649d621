# The random search, and what it found

## The problem

The shipped scenarios strike one thing at a time, in calls of six or more, ten seconds apart. The
first runs of `host-loss.toml` and `evening.toml` had no violation. We did not believe that this
said much about a second fault in the middle of a recovery, or about a call of two.

## What we chose

A seed writes a whole **scenario file**, which the ordinary parser then reads. So the search can do
nothing that a user cannot, and its replay starts by printing the file.

**Calls are small, short and mostly without video**, because faults find bugs and media only costs
time. They have 8.5 members on average and 2 to 8 s of warm-up, which also puts faults among the
first joins. One costs about 25 ms, against about 230 for a call of `host-loss.toml`, so a million
take 7 core-hours. Half of the faults land within 0.8 s of the one before.

**After the faults it heals everything and demands convergence.** Three of the bugs below left a
call with no host for good. The checker rightly calls that "cut off", and only this step saw it.

## What it found

Each row is a fresh seed, on the code of that moment.

| seed | calls | `orphaned` | `silent_failure` | `acked_lost` | did not converge |
| --- | --- | --- | --- | --- | --- |
| 1 | 3,000 | 86 | 16 | 3 | 12 |
| 2 | 5,000 | 107 | 21 | 1 | 20 |
| 3 | 5,000 | 26 | 34 | 1 | 2 |
| 4 | 10,000 | 36 | 6 | 0 | 0 |
| 5 | 12,000 | 23 | 1 | 0 | 3 |
| 6 | 15,000 | 11 | 0 | 1 | 1 |
| 7 | 18,000 | 9 | 0 | 0 | 1 |
| 8 | 16,000 | 15 | 0 | 1 | 1 |
| 9, 10 | 32,000 | 2 | 0 | 0 | 0 |
| 11 | 40,000 | 4 | 0 | 0 | 1 |
| 12, at f446348 | 45,000 | 3 | 0 | 0 | 0 |

The figures count calls. No unmodified call ever had `two_parents`, `stale_forward`, `loop`,
`overbooked` or `revived`. The handoff was modelled before it was written, and the bugs were in what
surrounds it:

| part | bug |
| --- | --- |
| link | Two members that restarted together, while there was no host, never met again |
| link | After a rendezvous came back empty, or everyone roamed at once, finding each other took 6 to 12 s |
| link | A member that lost one rendezvous reply never learned that it had no NAT, so a symmetric-NAT newcomer never got in |
| log | The host removed a live but silent voter while another was dead. The change could never commit, and nobody could be elected |
| log | After a blackout, a former voter and an old disk resumed the call and overwrote acknowledged chat, though a member with the newer log was up |
| log | A kicked member was seated again behind its own uncommitted kick |
| log | Voters that gave their votes away never backed off, so an election failed every 0.5 s for ever. It came up once in 18,000 calls |
| log | When the round trip jumped by 600 ms, four or five hosts in a row lost leases sized by the old one |
| tree | A stale beacon from a host that had lost its lease counted as fresh, so `disconnected` came late |
| tree | Symmetric-NAT leaves filled every slot that an orphan could reach directly, and it never tried a relayed path |
| media | An uplink estimate collapsed and stayed down, so a two-person call had "no room" |
| media | After a jump in delay, every packet counted as too late to forward |
| media | A speaker's own subtree starved when the host's echo took over 0.9 s |

About as many reports were the fault of the tools: a floor left with a speaker whom nobody could
reach, a sabotage that outlived its refused move, and a checker that missed a recovery between two
of its ticks, or did not know of a change of voters that was appended and not yet committed.

The three calls of seed 12 all converged. In one, a burst took a newcomer's first 31 datagrams. One
had 39% loss, a 600 ms round trip and two voters gone. The third was the simulator's: a peer that
roamed in its sleep was not told of its new address on waking, as it now is.

## What a million calls added

Seed 5404 left 88 calls with `orphaned`, 3 with `silent_failure` and 3 that did not converge. We
sorted the 78 with an orphan among 860,000 of them, and traced about half.

| cause | written up in |
| --- | --- |
| 300 ms added to each trip, in 40 of the 78: split votes, and a join of too many round trips | [elections-on-longer-paths.md](elections-on-longer-paths.md) |
| The rendezvous listed dead anchors, or none | [nat-and-rendezvous.md](nat-and-rendezvous.md) |
| Redundancy flooded the only relay; two calls never converged | [overloaded-relays.md](overloaded-relays.md) |
| A parent that was not heard kept its slots. Hails never reached the members with room; one call never converged | [suspecting-a-parent.md](suspecting-a-parent.md) |
| All `silent_failure`: the checker missed packets that were still on their way | [saying-disconnected.md](saying-disconnected.md) |

On fresh seed 7303, `--calls 1000000` and shards 0 to 20 of 50, which is 420,000 calls:

| calls with | before | after |
| --- | --- | --- |
| `orphaned` | 37 | 14 |
| `silent_failure` | 1 | 0 |
| no convergence | 1 | 0 |
| `acked_lost` and `order` | 1 | 1 |

Twelve of the 14 had 300 ms added, and ten were a peer that was joining or had restarted. An election
and a join take about eight round trips of 650 ms, so heavy loss or one more fault passes 6 s. One was
the last hole in the anchors' timer, fixed since. In one a symmetric peer slept while its only relay
roamed, and woke with the rendezvous down.

In call 215170, the host of a council of two replaced its unheard companion with a newcomer, and they
acknowledged chat. The newcomer died, the host came back with a disk from before the call, and the
first two resumed without that chat.

## The last 26 in a million

About two thirds of them have 300 ms added to every path for 5 s or more. Such calls are 0.3% of the
search, so we ran only those. Nearly all that fail have a second or third fault on top.

| cause | what changed |
| --- | --- |
| A winner waited up to 1.5 s for leases that voters had granted to a rival who then backed it | A vote names the holder |
| Quiet links kept their old round trip, so rescues were given up just before their answers | A link that carries a stream is timed every 2 s, and two samples that agree are believed |
| Lower ranks stood before the heir's ballot could arrive | They wait while its suspicions keep coming |
| A live host stepped down before its first delayed reply | It waits 1 s if it hears anybody |
| An orphan made one ask for each round trip, and could drop the one at the new host | An ask every 250 ms, and that one is kept |
| A starved child gave up its rescues when it learned of the new term | It keeps them |
| The log's blind copies took most of a capped uplink | None under 800 kbit/s |

| of 10,000,000 draws of fresh seed 52817, the 30,889 delayed calls | with `orphaned` | `disconnected`, not cut off |
| --- | --- | --- |
| 073094f with these changes taken out | 123 | 10,345 |
| 073094f | 104 | 9,124 |
| with the fix to probes below, and three changes to the uplink's figure | 113 | 8,866 |

**The gain in `orphaned` is within the noise**, which is about 11. On seed 1, which we traced, 83 of
7,000,000 fell to 60. Each change saves up to a round trip or two, and a call with three faults on a
650 ms path then often fails at the next step. `host-loss.toml`, `handoff.toml`, `evening.toml`,
`loss-20.toml` and `regional-outage.toml` did not move beyond their noise, on seeds 77 and 78.

The 113 overlap: in 45 the busiest member sent more than a capped uplink, in 51 the orphan was joining
or had restarted, 26 had 25% loss or more, and 23 had two elections or more.

| wrong guess | what happened |
| --- | --- |
| The log's traffic is what starves children on a capped uplink | With no redundancy on long paths, 57 calls against 54. The feeds alone were twice the cap |
| Any host may wait 600 ms before it steps down | A deaf host's gap passed 1 s |
| Lower ranks may wait for the last host too | A deaf one held them all up, and then they stood together |
| Children of a starved parent should wait less, with four asks open | 57 calls against 54 |
| Timing every link in use costs nothing | The peak of control datagrams in `crowd.toml` (scale 0.02, seed 68) rose from 441 to 508. Timing only streams of 150 ms gives 457 |
| A true round trip can only help | Eight probes then took 8 s, and nobody stood in for dead anchors (seed 4411, call 11729). They now come at most about 375 ms apart |

A rendezvous that comes back empty took 2.2 to 3.5 s of the 6 in four of six slow joins that we traced.
Quicker refreshes would mend that, but the whole fleet would then fall on a server as it returns, so we
did not try them. In call 151726 of seed 10909, the only member with a public address arrives while the
rendezvous is down, and nobody can learn of it.

## A round trip here and there

We took the 488 delayed calls of seed 611 in which someone waited over 4 s, and played each under 12
other seeds, of which 4% fail. The table uses 2,850 playings of the hardest with no cap on the uplink.
Each row takes one change out of a build that had them all, with a mean worst wait of 3,860 ms and 534
waits over 5 s. The noise is about 20 in both.

| change taken out | mean, ms | over 5 s | kept |
| --- | --- | --- | --- |
| A knock goes with the greeting | 3,952 | 627 | yes, after 500 ms |
| A restarted member guesses its incarnation from its disk | 3,939 | 564 | yes |
| An ask every 120 ms on a long path | 3,905 | 581 | yes |
| Six open asks after a second | 3,893 | 573 | yes |
| An heir passes on packets that it held early | 3,880 | 549 | yes, as a plain bug |
| A leap in two links' round trips is assumed for all links | 3,880 | 541 | no |
| A starved child's wait is capped, or does not end when the round trip rises | 3,861, 3,870 | 534, 544 | no |
| A candidate that may still win does not give way | 3,864 | 544 | no |
| An offer with room ends an older ask sooner | 3,862 | 541 | no |
| Anchors pad their requests, so that an unproven reply has one entry | 3,866 | 552 | no |

Nor did it help for a deposed host to stand again at once, for a host to wait 2 s before it steps down,
or to renew a slot that is held without a feed. A rescue lease of 4 s gave 38 ms, too little to be sure.

On a short path, the early knock saved 15 ms but outran the map, and the refusal cost 30. A wrong guess
at the incarnation costs nothing: the host judges it as it does any other, and answers with the right one.

A host whose uplink is capped keeps all its audio children, and those that it serves last get nothing.
Dropping those beyond its room gave 33 calls with an orphan against 21, of 400 such calls. Keeping at
least three gave 18, and 25 against 34 on another seed, but 84 against 85 of the search's capped calls,
with more peers `disconnected` in each. We did not keep it.

| fresh seeds | before | after |
| --- | --- | --- |
| Of the 31,993 delayed calls in 5,600,000 draws of seed 83117, those with `orphaned` | 58 | 34 |
| with a wait of over 5 s | 212 | 148 |
| Join p50 and p99 at round trips of 600 to 1,000 ms, in 400 calls of 4 to 12 | 3,572 and 4,391 ms | 3,047 and 3,703 ms |

`host-loss.toml`, `handoff.toml`, `evening.toml`, `loss-20.toml` and `regional-outage.toml` did not move
beyond their noise, on seed 9134. Whole searches still fail: 2 of 40,000 calls on seed 7741, and 3 of
45,000 on seed 7742. Two of those five were a change of council that only some disks held. The rest,
like most delayed calls that fail, had two elections or more at a round trip of 650 ms, or a capped
uplink. These causes are also left:

| cause | call of seed 20909 |
| --- | --- |
| A burst takes a newcomer's first 34 datagrams. Quicker retries would also fall on an overloaded server | 168937 |
| The voters can meet only through a newcomer, who waits for the rendezvous until a second is left | 284125 |
| The rendezvous restarts as the quick anchor without a NAT dies, and the next takes 4.5 s to stand in | 231889 |

## What it no longer asks

We first held the search to the letter of the promises. Two demands proved impossible:

- **A lone voter's disk.** What one voter acknowledged alone is gone with its disk, and an old disk
  from such a time cannot know that the call has grown. The search spares that disk, and
  the manual of the time stated the limit.
- **Roaming with no rendezvous.** Two members with new addresses have a path and cannot learn it.
  `orphaned` in such a call is counted apart: 12 calls of the last 45,000. They must still converge.

## Can it fail?

We took one rule at a time out of the core at 7579233, and ran `search --seed 100 --calls 3000`.
Unmodified, five calls had `orphaned` and nothing else.

| rule taken out | calls that showed it |
| --- | --- |
| the loop rule, at both ends | 968 `loop` |
| the fence on older terms | 579 `stale_forward` |
| a new host waits out earlier leases | 1,368 `two_hosts` |
| a majority stores an event before it is acknowledged | 133 `acked_lost`, 138 `order` |
| a restarted voter does not count as its earlier run | 435 did not converge |
| resuming from disks takes a majority plus one | 5 did not converge; no safety violation |
| an earlier term's entry is not committed by counting copies | **none** |

The last needs two changes of leader with particular messages lost, which random faults did not
arrange in 3,000 calls. A search is no substitute for the scripted tests and the models.

## What the checker counts and nobody can mend
- **A change of council that only some disks hold.** The host proposes one and dies, or undoes it
  unheard. A voter whose log ends in it needs that council's majority, while the checker knows only
  the newest proposal (seed 36, call 5583; seed 7741, call 20073). See
  [unsettled-council.md](unsettled-council.md).
- **Sleeping through a roam**, behind cone NATs and with the rendezvous down (seed 8808, call 20834).
