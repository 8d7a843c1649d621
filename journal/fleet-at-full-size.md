# The fleet at full size

## The question
[The rehearsals](fleet-rehearsals.md) ran one cell of ten machines, which is a hundredth of `bench/swarm/full-size.toml`. They leave three things that no smaller run answers.

1. Do three real servers keep 40,000 real calls' logs, while a tenth of the members return from a partition together, and while 2,000 calls elect a host as one server dies?
   The load tools imitate members, so they cannot show a stampede that only the real ones make.
2. Is there a violation that is too rare for 400 calls, and that the simulator lacks because it charges no time for work?
3. Are the gaps at that size within a fifth of the simulator's, on the same calls?

About 247,000 peers send 280 Gbit/s. A two-core machine carried 248 of them and did not carry 388, so with every call spread over ten machines the fleet would need close to 1,000. The later sections have the plan that replaced that one, and its rehearsals.

## The full run
It passed every term of the verdict, which had been fixed beforehand and was not changed. It took 246 virtual machines of eight cores for under eight minutes, with the product of 5555d10e. [where-the-time-goes.md](where-the-time-goes.md) has its phases, and [the results](../docs/performance.md#the-fleet) its figures.

1. **Yes, in two shards of 20,000.** A server took 28,000 datagrams a second when calm, up to 48,000 when the hosts died, and up to 91,000 at the partition's end. The worst second was that of the server which came back after its power cut: 115,000 datagrams, of which it put off 29,000. No server put off a host's write.
2. **No.** There was no violation in 5.4 billion media packets and 337,188 handoffs, not even on the 57 machines that fell behind. The run did show pictures that froze for up to 21 s, which no rule forbids. The simulator has those too, and nobody had looked, because its table stops at the p99 for video.
3. **Yes.** Every event's gap was within a tenth of the simulator's, at the median and at p99.

We had expected to miss the term that 70% of the calls are timed. A rehearsal on 24 machines ten minutes earlier had timed 37%, like those below. The full run timed 73%, because the hosts of those machines took only 4% of the median machine's cores, though 45% of the worst one's. That was luck, and a second run might well miss the term. It would lose little by that: the gap at a host's death was 108 / 516 ms in the timed calls, and 110 / 535 in all of them.

## Earlier runs

The simulator played all 40,000 calls and 247,001 peers with no violation, in 29,500 CPU-seconds. When 2,208 hosts and a server died, the audio gap was 104 / 541 ms. That build had the eight changes that were
[taken back](changes-taken-back.md). At 9df6e960, which lacks them, six sixteenths of the calls had no violation either.

One cell of 400 calls was rehearsed twice more on 13 machines.

| build | machines behind, and the most that their hosts took | violations | gap when hosts died |
| --- | --- | --- | --- |
| With all eight changes | 3: 17%, 39%, 2% | 263 `orphaned`, 14 `two_hosts`, 5 `silent_failure` | 109 / 2,294 |
| e170a116, with six | 2: 30%, 6% | none | 97 / 188 |

In the first, eight machines went unheard by another for a second or more, and one had its cores full. Starving the same scenario on purpose [gives the same three kinds](bugs/starved-peers-date-a-host-by-arrival.md).
Five of twenty machines of peers fell behind, so 1,000 of this kind will not all keep up at 248 peers each.

## The question for a rehearsal on eight-core machines
The full run was planned for 246 machines of eight cores, in two shards with three servers each. A tenth of the calls cross machines, and the rest stay whole. One cell of each kind and one shard's servers need 23 machines, and no single machine can answer these.

1. Do ten machines that share 667 calls, and ten that each keep 200 calls whole, keep up with real time, with their traffic in real tunnels and their syncs on their own disks?
2. Does every acknowledged event survive when a machine of each kind and a server lose power, with their unsynced writes?
3. Do three servers carry one shard's 20,000 calls through the end of a partition, and through the death of hosts and of one of the servers?

That rehearsal left one more, for 24 machines in two shards.

4. With cells of three and no real-time priority, are large calls timed, and do the calls of machines that lose power come back with no violation?

## The design
| choice | alternatives, and why not |
| --- | --- |
| Nine calls in ten stay whole on one machine. Such a peer costs about 2.5 ms of CPU a second, against 3.5 and the tunnel's share for one that crosses. | Spreading all calls needs about twice the cores. Turns of 30 ms would save more, but add to every delay, and the cores sufficed. |
| One thread of a whole machine gathers what all send to a server. | With a trunk for each thread, I estimate 34,000 packets a second into a server's machine when calm, and its tunnel has carried 60,000. |
| A machine syncs the notes of its whole calls to its own disk, and audits all its runs at the end. | A witness on another machine would tie each whole call's timings to a second machine. Giving old notes to the live checker would report all the media that they leave out as missing. |
| The verdict is in a script, from a record of each call. | A merged report cannot leave out the calls of one machine, since their members' samples are also on its neighbours. |

My first audit took the seats for local ones, and reported 21 swaps as late, because a lease's renewals are not noted. It now treats them as it would a lost neighbour's.

## The rehearsals on eight cores
All machines were virtual, with AMD EPYC cores whose speed varies by up to half between machines, and an MTU of 60,000. No member was a tab. Runs A, B and D are `full-size.toml` with more of its calls large, so that each machine had the load that it will have at full size. C is `one-shards-servers.toml`.

| run | machines | calls (crossing); peers | behind, of those with peers | most taken by a host | violations |
| --- | --- | --- | --- | --- | --- |
| A: `chrt -r 1`, cells of ten, three power cuts | 23 | 2,669 (668); 17,200 | 18 of 20 | over 70% | None in the whole calls, and no event lost. In crossing calls 1,166 `orphaned`, 166 `silent_failure`, 25 `two_hosts`, 2 `revived`, 1 `overbooked` |
| B: normal priority, no power cut | 23 | the same | 8 of 20 | 73% | none |
| C: one shard's servers | 23 | 20,000 pairs with sound (1,000); 40,000 | 8 of 20 | 75% | none |
| D: two shards, cells of three, three power cuts | 24 | 2,001 (801); 13,598 | 8 of 18 | 57% | none |

**Question 1: no, not reliably.** The machines were 33 to 84% busy at their worst, so the load fits. But their hosts took up to three quarters of their cores, for minutes on end, even from servers that were 17% busy. It did not stop after the first minutes, and moved from machine to machine. B had 55% of its calls timed and D 33%, so **both failed the verdict's 70%**, and its count of killed hosts with it. I left those terms as they were. On machines like these, a full run will settle lost events and fences, and will probably miss those two terms.

The timed calls' gaps were within a fifth of the simulator's wherever there were samples enough. When hosts died they were 105 / 573 ms in B and 109 / 579 in D, against 103 / 565.

**Question 2: yes.** In A and D a machine of each kind and a server lost power within a few seconds. All 200 whole calls came back with their logs each time, and no acknowledged event was lost.

**Question 3: yes.** The servers took 29,000 datagrams a second when calm. At the partition's end one took 129,000 and 10,900 handshakes, at 60% busy. One had lost 70% of its cores throughout, and put off handshakes for 12 s. None put off a host's write. That is after [the stampede was reduced](partitions-end.md). A shard at full size has 120 machines, and so about five times as many trunks, which is untried.

**Question 4: yes.** In B every large call touched a machine that fell behind, so none was timed. With cells of three, about half were, and their crowds' gaps were 64 / 303 ms against the simulator's 65 / 311.

### What went wrong in A
I used `chrt -r 1` because it had helped on two cores. Here six machines of the cell had a thread stand still for 5 to 17 s. B differed only in its priority and in having no power cut, and its longest lag was 0.8 s. I did not find out what the threads waited for.

The `revived` were the swarm's own mistake. A move that fell due during a stall was stamped with the time that it was due, while the peer began its lease by its own clock. Stopping one process for 1.9 s across a move shows it, and is now a test.

The `two_hosts` whose reasons were kept were all two roots that took over 4 s to merge, as [on starved machines before](bugs/starved-peers-date-a-host-by-arrival.md). That rule is a limit on time, so the verdict counts it with the timings. Each call's record now keeps its reasons, so that it cannot hide a term with two hosts. `overbooked` still counts everywhere.

## The commands over ssh

The large runs were started by the borrowed machines' own means, so `make bench-fleet` and `make bench-hall` had only ever used a local shell
in place of ssh. Both were therefore run with `--hosts` against a real ssh server, in a network namespace of one machine. The fleet's command copied
the program to five hosts, cut one of them, gathered 22 calls with no violation, and rightly refused the timings, since the hosts shared three
busy cores. The hall's command played three browsers through a host's death and broke no promise. Neither has used ssh between separate machines.
