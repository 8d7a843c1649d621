# A pause that passed for a long path

## The problem
The outside check lost one audio packet of 801,189, in a call of 3 with no loss, as a kicked host handed
over (seed 130023). The packet had reached the old host just after its lease ended, so it was the successor's
to send.

## Wrong guesses
| guess | test | result |
| --- | --- | --- |
| The speaker began sending to the successor too late, or closed that hop during the election | 16,000 simulated kicks and transfers with drawn delays | Nothing lost, and the hop stayed open |
| It needs real sockets and disks | 1,260 changes of host on real processes | Nothing lost |
| It needs the episode before, in which the successor had been frozen for 3.6 s | 6,000 simulated | Nothing lost |

The third guess was right, but the simulator's pause is a shut lid, which drops what comes after 50 ms. A
stopped process keeps it all, and answers it on waking. With a pause before each change of host, real
processes lost 45 packets in 400 changes, and 40 in a second run.

## The cause
Probes that the pause had held came back together, each timed at up to 3 s. They were averaged into the round
trip, and the quiet link got no new samples. The speaker then added half of that to the age of each packet that it
sent to the successor, which skipped the oldest as past playing.

## What we tried
| option | lost in 400 changes of host |
| --- | --- |
| One sample may count for at most twice the estimate, or 100 ms above it. More such samples within 20 ms are ignored | 28 |
| The same bound on the first sample after a change between a direct and a relayed path (chosen) | 0 |

The second case was the commoner: a frozen member is first sought through a relay, and the first sample on the
path that it returns to was believed whole. A path that really grows is still followed after two samples that
agree.

We did not let a new host send older audio. That would have hidden the wrong estimate, which also times
elections, leases and rescues.

## The same mistake in the lease
The outside check then got plans that follow each fault at once with a change of host or a kill. One of its
first 132 host kills left a gap of 2,244 ms. The former host had woken from a pause 1.8 s before, and its
successor began exactly 4 s after that waking, which is the longest lease.

The host keeps a quicker figure of its own for each member, to size leases. Its rise was bounded, but again the
first sample was believed whole, and a new host's first reply from the frozen one was seconds old. So it asked that
member for one lease of 4 s, which the next host had to wait out. The first sample is now bounded by the link's figure.
A test showed it only once the frozen member's buffer was made to overflow: otherwise fresher replies undo the figure
before any lease is asked.

## And in the speaker's room
With a wait of 50 ms in place of 1 s before the change, those plans also lost video when a speaker was made host
just after it woke. It had read three seconds of its encoder's packets at once, took that for the rate of its
upload, and so had no room for video until its next review. An upload now counts for one feed at most, and for
nothing once the speaker hosts. Ten real calls with three such transfers each: all lost video before, and none after.
