# A new host sooner

## The problem

[At full size](where-the-time-goes.md) a new host could acknowledge events 449 ms after the last one's death, and 1,440 ms at p99, against limits of 230 and 399. That table blamed the ballot's
three round trips, and a failed ballot's repeat after 500 ms.

## How it was measured

Two small scenarios give the same figures for a tenth of a CPU-second a call. "Programs" has the full-size file's links, six members, sound only, 10% loss, and a server that dies among the hosts: 600 calls.
"Tabs" has the links of `real-calls.toml` and six to eight tabs: 300 calls, of which a fifth have 10% loss and a fifth are all on mobile networks. The time runs from the death until the new host can acknowledge.
With so few calls a p99 rests on six calls, or three, and moves by 100 ms with any change.

What a quicker election risks is a needless one. So a third scenario has 150 calls of a minute with no death, at 15% loss and with four times the usual stalls.

## What the slow calls were doing

The first guess, that failed ballots make the tail, was wrong. The second ballot that the fleet had counted was mostly a deputy's, which came too late to matter. **In one call of six, the new root was no deputy.** The backup root had a bonus when deputies were
chosen, but spreading them over failure domains counted for more. Such a root began with a handshake at each server, under loss and with a guessed round trip. Only then did deputies catch up with it and split the votes.

## Each change by itself

Each row adds to the one above. Times are the median / 90% / p99, in ms.

| change | programs | tabs | needless hosts, an hour |
| --- | --- | --- | --- |
| Before | 449 / 644 / 1,416 | 519 / 688 / 881 | |
| Whoever will stand first stays connected | 435 / 559 / 1,081 | 511 / 672 / 779 | |
| The four changes for slow disks and idle calls, below | 433 / 557 / 1,182 | 513 / 671 / 783 | 19.6 |
| A new root's first ballot is urgent, whatever the host said before | 432 / 553 / 1,066 | 513 / 671 / 783 | 19.6 |
| It stands as it takes over, and waits no further | 417 / 555 / 1,170 | 510 / 668 / 764 | 20.8 |
| The probe lasts 1.25 round trips, with six probes at its start, where it lasted 1.75 | 396 / 524 / 1,113 | 478 / 624 / 767 | 19.6 |

The first change adds a connection to the calls whose backup is no deputy, and leaves the order of deputies alone, since the second of them is a hub for every page. None of the changes touches what a vote or a certificate means,
so the models are as they were.

## Round trips that were not cut

A typical call now waits 100 ms to be sure of the death, one round trip for the ballot, 1.25 for the probe, and one for the first write. None of the following was built.

| option | why not |
| --- | --- |
| The backup reads the log ahead | The read already goes out with the ballot, and ends within the probe. |
| A server stores the first entry as it votes | Unsafe. A server that lacks the last committed entry would then have the newest log, and a later election would build on it. |
| The servers exchange their votes, and write an empty first item themselves | Safe, and "can acknowledge" would come 0.7 round trips sooner. But chat that waits already goes with the first write, so no event would be acknowledged any sooner. |
| The same, with the candidate's real first entries sent ahead | That would gain the 0.7 round trips, or about 55 ms. The log would have to lead before it has won, and take its term back if the host objects. |
| No probe, if several members say that the host is silent | It would save 1.25 round trips. But any guest with altered software could then unseat the host at will. |
| The probe begins before the takeover | It is the same as a shorter probe, with more requests: the host is given up after a shorter silence. |

So the limit of 230 ms, which has no probe and no vote, cannot be reached while servers fence the host. With both it is about 310.

## What the tail is now

In the slowest 2% of the programs' calls:

- The call's gauge of bursts was high, so the root took over after 380 ms, and the probe was made as long. That is the tree's choice, and it is right where bursts are real.
- The host had [stayed](host-stays.md) when it lost the root, so its death was noticed after 800 ms. It used to be 1,300 where the root was no deputy. A shorter wait is what staying exists to avoid: with bursts
  of 200 ms, one of 375 would by calculation change the host about seven times as often.
- With one server dead both others must answer, and one of them lost several datagrams in a row.

If the backup was told to leave just as the root died, events waited up to 1.9 s, until the roll call learnt to pass over a leaving member. No leaver wins an election there. The tree has no root for that long, and the first deputy's turn goes unused.

## Two tests that passed by luck

**`SlowLeavers`** has servers whose every sync takes a second, and a host that leaves every 1.5 s. An election then took up to 4 s, so any wasted round broke the promise of 6 s.

| change | seeds that fail |
| --- | --- |
| Before | 14 of 40 |
| A leaver does not stand against a new root, and a root skips the terms that earlier roots may have taken | 15 of 80 |
| The probe leaves out the server's wait for its disk | 8 of 80 |
| A slow disk rests before a batch that nobody waits for | 1 of 200 |
| A patient ballot leaves out that wait too | 0 of 120 |

The second explains why the test had got worse when [heartbeats slowed](idle-calls.md). A host's round trip was then measured mostly on writes, so it included the sync, and the probe of a dead host grew from 120 ms to 1.5 s.
A report now says how long it was held. The third was a surprise: each server saved its cursors or its calendar as soon as the disk was free, which was 25 ms before the new host's first write came.

**`AnIdleCall.TakesNoLossForADeath`** failed on 4 seeds of 60. A parent beats quickly once it knows of loss, but with eight beats a second it learns slowly, and three or four were lost in a row first. A longer limit would have
delayed every death in a quiet call. Instead a child that has missed two beats asks for another, and none of 120 seeds fails.

## What the quicker elections uncovered

- A host that was outnumbered in a split followed a new root in its own part, just before it would have given way. It now stays.
- A server took a winner of the last 400 ms for a rival, and then let the next host settle in for a second.
- A member with no log was prompted by one member after another, and so never asked the leader, which alone could give it the start.
- `Fleet.SendsLittleMoreWhenAServerDies` passes by luck. It failed when every disk rested, and of six seeds tried then, one more collapsed. Only slow disks rest now, which leaves its draws as they were and mends nothing.

`SlowLeavers` and `AnIdleCall` now play several seeds, and `SEEDS=200` plays more.
