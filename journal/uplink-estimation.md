# Finding out what an uplink carries

[One controller](one-uplink.md) has since replaced the strain gauge and the budgets named here.

## The problem
A peer's claim may be wrong by any factor, and a link may slow down mid-call. Loss cannot be the
signal, since 20% of it may be random. The sender also has to tell its own uplink from a child's
downlink, and a queue from a Wi-Fi stall or a longer route.

## First design, and how it failed
A hop counted as queueing when no datagram in 120 ms escaped 36 ms of extra one-way delay. A
majority of such hops cut the uplink's figure, and a lone one paused that child's video, which was
retried later by sending it again. It met the targets on the standard scenarios at the first run,
which hid how wrong it was. Variants of the evening showed that (60 calls, 40 s, frames on time and
wire ratio):

| variant | first design | rebuilt (707d251) |
| --- | --- | --- |
| a relay throttled to 2.5 Mbit/s for 20 s | 0.989, 1.14 | 0.996, 1.12 |
| the host throttled so | 0.907, 1.22 | 0.949, 1.14 |
| 25 ms queues, claims up to 3 times too high | 0.991, 1.19 | 0.996, 1.13 |
| claims up to 5 times too high | 0.995, 1.12 | 0.997, 1.12 |
| phones' downlinks at 700 kbit/s, so 0.80 is the most | 0.802, 1.67 | 0.800, 1.17 |

One throttled host never noticed, and sent 35 to 42 Mbit/s into 2.5. The causes:

- Any gap of 75 ms counted as a stall and silenced the signal. Under heavy overflow each child sees
  such gaps all the time. A stall is now a jump in *delay*.
- A hop opened during an overload takes the full queue for the path's least delay, and then treats
  40% loss as random. So repair that keeps failing is now a second sign of strain, and a hop clears
  the uplink only if it is neither strained nor unusually lossy.
- The cut was worked out from what was sent. It now comes from what was delivered.

## Later corrections
| seen | change |
| --- | --- |
| After a child died, the figure fell to 100 kbit/s and stayed, with no traffic to raise it | Reports that span an outage are not evidence, and trains go to any member |
| A phone speaker cut its pace, which made repair fail, which cut it again | Failure does not count while the pacer itself is the limit |
| With 40 ms added to every path, 1.6% of frames were paused away | A steady queue that does no harm is a longer route (0.979 to 0.997) |
| Trains from a whole call met at its best member, near 300 datagrams a second | The member who times a train is drawn by lot, and trains are shorter |
| The check of claims refuted a true 1 Gbit/s | Above 25 Mbit/s a train is too short to refute anything |

## Trains
Datagrams in a train are numbered, and the rate is the slope of arrival time against number. Counting
arrivals had read random loss as a slower link. Trains only raise a figure, except the first two,
which may lower a claim to no less than 40% of itself: a busy receiver can slow any train.

## Tried without gain
On calls with little fibre and many phones behind symmetric NATs (500 calls), the share of video gaps
over 1.3 s after a host's death was 14.0%. Learning the random loss faster gave 15.0%, and capping
the price of redundancy as well 15.5%. Both were dropped.

## Left as it is
A sender with one hop cannot tell which end is slow. It blames itself, the child moves, and a train
to another member restores the figure about a second later. When a host's uplink collapses, the cut comes
after 0.6 to 0.7 s, but some calls lose video for three seconds, until the role has moved.

## An overflow that passed for random loss
In one call of 120,000 (`regional-outage.toml --seed 10202 --call medium:9022`, at d12233e), a new host
sent 30 Mbit/s into a link of 15 for the 20 s that were left. Printing each review showed two causes.

- One train had read 66 Mbit/s, presumably because a stall released it all at once. That confirmed a
  false claim and set the pace to 59. Now a train that would raise the pace needs a second, and the
  slower counts. No average moved.
- At that pace the queue was full before the new hops had measured an empty one. The loss was learnt
  as random, repair kept up by doubling the load, and so nothing counted as strain.

The second cause was not rare at all once we looked for it. With 20 ms queues and claims 2 to 5 times
too high, 3.7% of all reviews were in that state. Our earlier variant with 25 ms queues had too much
fibre, and too little load, to show it.

| option | verdict |
| --- | --- |
| See whether delivery stays flat while the sending rate varies | Not built. Repair under bursty loss gives the same picture |
| Pause for 60 ms, so that the hops see an empty queue | Not built. It does nothing for a shallow queue |
| Send no more than is delivered for half a second, and see whether the loss ends | Built, as `LossTrial` |

Its risk is a burst of loss that happens to end during the trial. Frames on time, seed 61:

| when a trial starts | 20 ms queues, false claims (240 calls) | 20% loss (120) | the same in 50 ms bursts (120) |
| --- | --- | --- | --- |
| never | 0.895 | 0.9990 | 0.930 |
| after a second of 12% loss | 0.954 | 0.9984 | 0.881 |
| 12 points above the loss on the way back | 0.951 | 0.9990 | 0.911 |
| the same, with a trial twice as long | 0.949 | | 0.920 |
| 12 points above twice that loss (chosen) | 0.950 | | 0.929 |
| the same, after 0.75 s, with a longer trial | 0.957 | | 0.916 |

We expected a longer trial to stop the false convictions. It did not: the second that starts a trial is
picked for its high loss, so merely ordinary loss afterwards looked like an end.

With shallow queues the host-death gap p99 fell from 1,228 to 737 ms, and the wire ratio from 1.36 to
1.23. The call that started this went from 0.81 to 0.98 of its frames with the trial alone. A queue shorter
than the pacer's 20 ms burst may still overflow at any pace.

## Behind the kernel's policer
Real processes: a host that claims 40 Mbit/s feeds six, through nftables' `limit rate` at 3 to 5 Mbit/s.
Such a bucket adds no delay and passes every train at full speed. Before the trial existed, failing
repair already found the fault, 2 to 4 s after the first loss, and the trial alone was no quicker.

The runs showed another fault. A backlog lowered the figure to what the last review had delivered, and
that review misses children that have just left: the figure fell from 2,336 to 1,219 on a link of 3,000.
Each small step down also doubled the wait for the next train. The best review of the backlog now counts.
That added 0.1 to 0.6 points of frames in four simulated variants with false claims or throttled relays,
and changed nothing on `host-loss`. Eight real runs then recovered in 2 to 4 s, as eight did before.

Left as it is: until the trial starts, a second after the first loss, resends can multiply the load by
twelve. And since trains cannot see such a policer, the figure soon returns to the claim.

## Deep queues
The scenarios' queues are 100 ms, and many modems' are ten times that. In a sweep of random scenarios,
the longest planned gaps were nearly all behind such a queue, on a link that had been overrated. A cut
to 92% of the link's rate empties a second of queue in twelve, and audio is late all that while. Further
cuts hastened it, and left the figure far too low.

Now video waits for as long as the queue is. The host-death gap's p99 in ms, and frames on time, in 480
calls with little fibre and claims 2 to 5 times too high (seed 63):

| video waits | 100 ms queues | 300 ms | 1,000 ms |
| --- | --- | --- | --- |
| never | 811, 0.954 | 2,785, 0.935 | 4,587, 0.920 |
| at the cut | 704, 0.958 | 1,589, 0.947 | 2,424, 0.937 |
| also at the first sign, if the queue is over 100 ms | 679, 0.958 | 1,310, 0.953 | 2,129, 0.947 |
| also at the first sign (chosen, as the simplest) | 720, 0.958 | 1,359, 0.952 | 2,293, 0.943 |

`host-loss` itself stayed at 630, and with 600 ms queues and its own claims it is no worse than with
100. What remains is the half second in which the queue fills before any report shows it.

## After a collapse
A trace of a host capped to 380 kbit/s showed its pacer at 16 times its pace. Audio is charged but never
held, so the debt grew for as long as the fault lasted, and video then waited for all of it. Each further
cut also counted as a relapse, and doubled the wait for the train that would find the link well again.

Frames on time over 32 s, when for 6 s of them every uplink is 300 kbit/s, so that 0.81 is the most
(240 calls, seed 66):

| | frames | video gap p99, s |
| --- | --- | --- |
| as it was | 0.32 | 36 |
| the debt is at most a second | 0.63 | 34 |
| and only a figure that a train had raised can relapse | 0.70 | 20 |

The rest is the climb back: a train raises the figure at most fourfold. With the host alone capped to
400 kbit/s, frames went from 0.81 to 0.84. While the fault lasts, such a host still keeps more children
than its audio fits, if they find no other place in time.

## Audio's redundancy on a full uplink
Audio is never held back, and its redundancy had no price. In searched calls with uplinks capped near
460 kbit/s, one upload of 80 kbit/s went out at 400 to 900, with the pace already cut to 100: the
copies caused the loss that asked for them. Now audio gets no spare copies while the pacer is over 100 ms
in debt, which only audio or a standing queue can bring about.

Every uplink capped for 9 s of 16, in 400 calls of `handoff.toml` (seed 73):

| cap, added delay, loss | audio on time, before and after | `orphaned`, before and after |
| --- | --- | --- |
| 460 kbit/s, 300 ms, 6% | 0.455, 0.457 | 120, 65 |
| 460, 0, 20% | 0.589, 0.613 | 0, 0 |
| 700, 100, 20% | 0.543, 0.569 | 0, 0 |
| 600, 300, 30% | 0.458, 0.461 | 19, 15 |

In the orphan that we traced afterwards, the host had eight children and room for the audio of one or two.
The queue drops the last copies of each packet, so the same child gets nothing.

## Trying a faster pace
A speaker whose video fills its uplink tries a faster pace every few seconds. At 10% a review, the pace was
20% too high before a report showed the queue, and audio waited up to 300 ms in it. In the sweep, that
looked like a fault of whatever handoff came at the same moment.

Of 1,000 drawn scenarios, the 400 with queues of 100 ms or more and video of 900 kbit/s or more. Each cell is
the share of audio that was late, and the calls with a gap of over 300 ms at a planned strike:

| | seeds from 31000 | seeds from 32000 |
| --- | --- | --- |
| as it was | 0.15%, 60 | 0.26%, 97 |
| steps of a third of the distance from the last limit, from 1% to 10% (chosen) | 0.11%, 56 | 0.19%, 90 |
| no step while any queue is over 12 ms | 0.14%, 59 | |
| trains may refute a claim to a fifth, not to 0.4 | 0.13%, 57 | |

We had expected far fewer gaps. Those that we traced afterwards were calls that could not do better: the only
member with a public address leaves, or the host is behind a symmetric NAT and feeds the rest through one phone.
The cost is about two seconds more to find that a link is faster than claimed, where no train has found it.
