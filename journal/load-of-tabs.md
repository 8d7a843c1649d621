# A load that does what tabs do

## The problem

The figure of 50,000 calls was measured with 15,000 pages and no proxy, by a tool that played only the
keeper's client. It therefore missed the limit of 28,232 tabs, the cost of loading the page, and the signals.

## The design

`tab_load` runs the page's own `browser::Tab`, compiled natively, so a change to the client changes the
load with it. Only the browser is a stand-in: WebRTC passes frames in memory, and storage is a vector.
Sockets, TLS and the page's downloads are real. A cheaper model of a tab's requests was not built,
since such a model is what had drifted.

Every event that a member applies is noted with its index. At the end all tabs vanish, and each founder
returns with the storage that it had when its call began. It must apply the same events, and can get them
only from the servers. A test wipes the server's disk, and checks that this is noticed.

A whole tab costs the load about 2 ms a second, nearly all for the members' traffic among themselves.
The first runs left a call's further tabs in the preview, where they held the right sockets and sent no signals. With `--most-active N`
they now join, leave after 5 s, and keep their sockets.

## Against Chromium

`make bench-tabs-agreement` gave three servers one call of six, and summed their counters.

| | sockets | connections | messages | signals | kB up | kB down |
| --- | --- | --- | --- | --- | --- | --- |
| Joining and 60 s: Chromium | 16 | 54 | 790 | 294 | 176 | 243 |
| The load | 18 | 54 | 673 | 231 | 153 | 199 |
| 45 s idle: Chromium | 18 | 2 | 258 | 0 | 33 | 77 |
| The load | 18 | 0 | 227 | 0 | 24 | 66 |

So the load is kinder by about 15% in messages, and by up to 27% in signals and bytes. In an earlier run
the Chromiums shared their cores with a linter and other tests, and sent 587 messages while idle, against 216. A
crowd of starved laptops may well cost twice what the load does.

## What it measured

All of this ran on three crowded cores, shared by the load and three servers of one thread each. Thirty
calls had 415 to 431 tabs, of which up to eight in a call joined. The old and the new ran side by side, on three seeds.
The figures are of one server with its proxy.

| | 0.5.1 behind Caddy | now |
| --- | --- | --- |
| Sockets | 415; 431; 422 | 267; 264; 254 |
| CPU while all arrive in 30 s, ms a second | 212; 206; 192 | 64; 66; 63 |
| CPU afterwards | 51; 55; 40 | 30; 24; 22 |
| Memory, MiB | 151; 149; 147 | 45; 45; 45 |
| Events lost | 0 of 1,868 | 0 of 1,816 |

About 17 ms a second of that is what an empty server spends on its partners. With 200 calls and 3,050 tabs, three joined in
each, a server held 1,410 sockets and took 104 ms a second, and none of 2,754 events was lost. A run of 450 calls starved the load itself,
and was stopped.

## The bottleneck

At so light a load each request wakes a thread three times, and costs about 190 µs. `keeper_load` with 4,000 calls of pages kept one
server busier, without TLS, and a request then cost 65 to 68 µs. TLS adds about 8.

The load's calls send each server 2.2 to 3 messages a second, with their chat and turnover. For 25,000 calls that is 4.2 to 5.6 of
eight cores at the busier price, before replication. Half of all tabs arriving in five minutes would add about 1.3.
The target is 5.6 cores in all, so it is in doubt, and this is an estimate. What decides it is no longer sockets or TLS, but
the number of requests: the host's heartbeat, and four deputies' keepalives.

## On many machines

One process here can open 20,000 files, so three questions need more machines.

1. Does one group of three eight-core machines hold 25,000 calls and 375,000 tabs under 70% busy?
2. With two groups and 600,000 tabs, half of which arrive in five minutes, is a join's p99 under 1 s?
3. When a server then dies and returns, is nothing lost, is a write's p99 under 1 s, and are 99% of its tabs back in 90 s?

One run answers all three, with weights of 5 and 3. Run `python3 -m bench.tabs` on each machine with the same `--machines` and `--start-at`.

## What the machines answered

**None of the three at its size.** The borrowed machines also refuse a process more than 20,000 files, and a server needs about 230,000. So a first run had 1,900
calls and 29,045 tabs, at two groups of three machines of four cores. Four machines played the load, and six tabs of each call stayed members. None of 116,936 events was lost, and the killed server had
99% of its share of the sockets again after 51 s.

| ms, with 540 of a join's and 95 of a write's due to the load's own round trips | three of the load's machines | the fourth |
| --- | --- | --- |
| A join's p99 while half of all tabs arrive in 150 s | 784; 1,018; 1,360 | 17,789 |
| A write's p99 while a server is dead, and as it returns | 108 to 114 | 59,521 |
| Messages to the servers when calm, a second | 1,476 to 1,642 | 22,883 |
| The load's median lag when calm | 6 to 9 | 792 |

On the fourth, about two of eight processes filled their cores during the arrivals, and never recovered. Their tabs were a second late with everything, so they repeated tickets and requests, and
took their hosts for dead. That work kept the core full. Each such tab sent the servers about 13 messages a second, against 0.2.

The loop is the load's own, since 900 tabs share a core there, and real ones do not. But the rate is the product's: a call whose members are all slow
costs the servers sixty times as much, for as long as that lasts. [Slow tabs](slow-tabs.md) has the causes and the mend.

### A second run, with a load that kept up

It had 2,500 calls and 38,091 tabs, which is 6% of the target, at six servers of eight cores. Eleven machines played the load. None of 152,983 events was lost, and no join failed.
The hosts took up to five of one server's cores, and up to two of others'.

| | a join: median; p99, ms | a write: median; p99, ms | cores of a server with 1,516 calls |
| --- | --- | --- | --- |
| The first half arrives in 100 s | 552; 852 | 53; 128 | 0.71 to 1.10 |
| The second half in 150 s | 558; 1,123 | 94; 198 | 0.84 to 1.02 |
| Calm | 559; 949 | 94; 180 | 0.37 and 0.42, and 0.72 at the one that was robbed |
| One server is dead | 575; 872 | 106; 251 | 0.55 and 0.87 |
| It returns | 563; 1,294 | 94; 269 | 0.57 to 0.75 |

A join's time is the tab's, so about 540 ms of it is not the server's. The killed server had 99% of its share of the sockets again after 52 s. A socket took about 23 kB, so 225,000 would take 5 GB.

When calm, a call sent each server 1.1 messages a second, and cost it 0.26 ms. At that price 25,000 calls would take 6.5 of eight cores, against a target of 5.6. But a message then costs 230 µs, since nearly each
wakes three threads. In the first run, each further message cost about 100 µs, which would give 3 cores. Half of all tabs arriving would add about 3 more, mostly for TLS. So the first row is open, and
the top of the hour is the likely limit.

## Where a server's time goes

| | measured | what it is |
| --- | --- | --- |
| A request, without TLS, at 9,700 a second on one core | 47 µs | 53% is the kernel: one read, one write, one change of epoll, and waking two threads. The largest item of our own code is 3%, a miss in a hash table. |
| A new TLS connection | 0.6 to 0.7 ms | 46% is OpenSSL 3.0, 27% the kernel and 16% libc. Its largest function has 4%. |
| A join, at each server | about 21 signals, where it was 62 | |

Both profiles are flat, so the gains came from asking less often: [idle calls](idle-calls.md) and [signals](tabs-sockets.md#signals-take-one-server). The gateway also no longer reads a TLS
socket again after a message has drained it, which saves one system call of four. That was not timed by itself. The floor of 10 µs would take another way into the kernel, such as io_uring, and a
keeper that runs on the socket's thread. Neither was built.

## The full size, on many small groups

No machine that we can use gives a process more than 20,000 files, so two groups of large machines cannot be measured. Groups are the product's own way to use more machines, and that leaves this question:

**Do 48 cores, the total of two groups of three eight-core machines, hold 40,000 calls and 600,000 tabs as 32 groups of small servers?** That is, is no machine over 70% busy, is a join's p99 under 1 s at the
server while half of all tabs arrive in five minutes, and when servers die and return, is nothing lost, is a write's p99 under 1 s, and are 99% of the sockets back in 90 s?

Sixteen groups would have 23,000 sockets at each server, so there are 32, on 48 machines with two servers each. The load needs over a thousand cores, so one machine cannot answer it. A rehearsal on
three of those machines comes first. It also shows what a call costs if all its tabs stay members, and whether sixteen groups cost more for each call than one.

### The rehearsals

Each had a sixteenth of the load: 2,500 calls at two groups, on three machines. The page was served by every server, since a first group as small as the others could not serve it alone.

| a server machine | result |
| --- | --- |
| One core | It was full at 500 calls. The servers had 35% of it. The virtual network's own programs took as much, and the machine's host took a quarter. |
| Two cores, with the servers held to one | One server stopped taking connections for good, with 1,600 in its queue. The first half of the tabs came 1.7 times as fast as the target asks, which was a mistake in the plan. |
| The same, after the first three mends below | Every server's queue filled, at that same speed. |
| The same, after all four, and at the right speed | It held the first half, and collapsed during the second. So did a copy whose page came from other machines. |
| Four cores, with the servers held to two | **It held.** A join's p99 was 414 ms beside the servers, and a write's at most 156. None of 201,461 events was lost, and the sockets were back in 51 s. The servers used 0.46 of a core when calm, and 0.66 while tabs arrived. |

A profile during the arrivals gave the gateway's thread 61%, of which more than half was TLS and its allocations. The keeper's thread had 22% and the writer's 17%. The kernel had 42% in all, a third of it for switching threads.
Four things were changed, and none was timed by itself:

- A worker accepted one connection in each turn of its loop. A busy worker's turn is long, so it took about 100 a second whatever was waiting. It now takes up to 32.
- A small server made a commit for nearly every row. Beyond 65 a second, rows now gather.
- A first visit made about 90 requests. The page was bundled meanwhile, and the load follows that.
- Once the queue was longer than a page's patience, every page cost a handshake and then gave up. A connection that has waited 2 s is now closed at once.

**A server whose core is full still does not recover while the tabs keep coming back.** That is the bottleneck: each failed attempt is followed by two handshakes, at about 1.2 ms each, and a joining tab tries again within 4 s.

### Sixteen groups, and whole calls

These ran on three machines of eight cores, with 50 calls for each group, one run each. The figures are of all servers together.

| | CPU for each call, ms a second: arriving; calm | messages for each call and second: arriving; calm |
| --- | --- | --- |
| One group, 840 tabs | 5.2; 2.0 | 15.0; 3.7 |
| Sixteen groups, 12,346 tabs | 4.4; 1.7 | 14.1; 3.1 |
| One group, with every tab a member | 4.6; 2.0 | 13.1; 3.9 |

So sixteen groups cost no more for each call than one. The one group's calls happened to be 9% larger, and for each tab sixteen cost 7% and 12% less. Calls in which only six tabs stay cost the servers about what whole calls do.

### The full size

**This is not two groups of large machines, and it had 96 cores where the target has 48.** It had 32 groups on 48 machines. Each machine had two servers, held to two of its four cores. The other two carried the virtual network, and with it some of the kernel's
work of receiving. The load took 116 machines of eight cores. The first server of every group was killed at once, for 20 s. No server had more than 13,273 sockets.

| 40,000 calls | tabs | a join beside the servers: median; p99, ms | a join at the tab | a write | the servers' CPU, cores | the busiest machine's two cores |
| --- | --- | --- | --- | --- | --- | --- |
| The first half arrives in 300 s | 305,156 | 134; 376 | 562; 949 | 98; 171 | 22 | 51% |
| The second half in 300 s | 597,185 | 142; 593 | 574; 1,362 | 106; 289 | 29 | 62% |
| Calm | 597,243 | 149; 386 | 584; 1,475 | 108; 279 | 25 | 64% |
| 32 servers are dead | 597,244 | 185; 4,837 | 620; 19,750 | 117; 1,753 | 22 | 65% |
| They return | 597,245 | 182; 20,003 | 625; 23,759 | 113; 4,354 | 33 | 95% |

A join "beside the servers" is that of tabs to which the load adds no round trip, so it bounds the time at the server from above. The killed servers had 99% of their share of the sockets again after 64 s. In all, 713 joins failed, nearly all after the death.

**Of 3,177,265 acknowledged events, 41 were not read back, and that is not explained.** None differed. All 41 belonged to one of the load's 1,856 processes, which had 70 s to read. That is about half of one call's log. One set of three machines was still overloaded
then, so a reader may only have been late, but nothing shows that. The disks were gone before anyone looked.

**The write's p99 missed its second.** The machines' hosts took 10 to 17 of the servers' 96 cores. One machine lost 1.25 of its two while a partner was dead, so its groups had no prompt quorum, and the two others then filled their cores with
handshakes. A fifth of the load's machines lagged too. Without those, a write's p99 was 524 ms while the servers were dead, and 1,919 as they returned.

The servers' own 25 to 33 cores would fit into 48. But the rehearsals with 48 did not hold on these machines, and nothing here says what machines without a virtual network would do.

## The full size again

[The gateway now serves newcomers last](overload-of-handshakes.md), and the load tells a lost event from a late one. One machine cannot show what that does to 600,000 tabs, so the question for many machines is this:

**With 40,000 calls at 32 groups, when a third of the servers die and return, is every acknowledged event read back, and is a write's p99 under 1 s? Does that hold with the target's 48 cores for the servers?**

A rehearsal with a sixteenth of the load comes first, with two servers held to each core. If it does not hold, the full run gets 96 cores as before.

The first rehearsal showed that tabs' repeats overload a server that returns. A second one asks whether the mend for that holds on one core.

### Lost, or late

A reader now ends with a line of its own. Events are applied in order, so whatever is missing once that line has been applied is lost, and so it is if the servers say that the call must be reopened. Anything else is only unread. The load names each such call with its indexes and
its reader's last events. With `--keep` the stores outlive the run, and `--again` reads only those calls from them.

The 41 events were not reproduced, so their fate stays unknown. The three runs below read back all of 3,704,675 events, and two of them had groups that were overloaded for a minute or more. The earlier run's readers had 70 s at servers that were still overloaded. Its servers also took
metrics that did not come for an empty server, and stopped after 16 such answers in a row. Either could explain it, and both are mended.

### The rehearsals

Each had 2,500 calls at two groups, on three machines, with both of a machine's servers held to one core. That is the target's share.

| a write's p99, ms | tabs arrive | one server is dead | it returns | failed joins | events read back |
| --- | --- | --- | --- | --- | --- |
| With handshakes at a lower priority | 270 | 538 | 20,514 | 85 | all of 204,509 |
| And with [fewer repeats](repeats-under-overload.md) | 236 | 160 | 226 | 0 | all of 206,611 |

### 600,578 tabs on 48 cores

It had 32 groups on 48 machines, and each machine's two servers were held to one of its four cores. The others carried the virtual network, and with it some of the kernel's work of receiving. So it is still not two groups of large machines. The load took 128 machines of eight
cores, with seed 880301. The program had no link-time optimisation, and lacked only the last change to a host's objections. The machines' hosts took 2 to 3 of the 48 cores, and such machines' speeds differ by up to a factor of two. With its rehearsals, the run took 432 core-hours.

| 40,000 calls | tabs | a join beside the servers: median; p99, ms | a join at the tab | a write | the servers' CPU, cores | a server's core is busy: median; most |
| --- | --- | --- | --- | --- | --- | --- |
| The first half arrives in 300 s | 307,721 | 131; 546 | 558; 1,029 | 98; 133 | 24 | 63%; 80% |
| The second half in 300 s | 600,161 | 136; 548 | 564; 1,079 | 105; 155 | 30 | 81%; 93% |
| Calm | 600,578 | 142; 305 | 571; 841 | 106; 146 | 23 | 61%; 83% |
| 32 servers are dead | 600,578 | 158; 785 | 578; 1,291 | 110; 434 | 21 | 85%; 96% |
| They return | 600,580 | 149; 20,003 | 581; 20,003 | 107; 583 | 28 | 71%; 99% |

**All 3,293,555 acknowledged events were read back,** through the server that had died and one other. None differed. A core's busy share includes the kernel's work and the benchmark's own sampling.

**Two of the 32 groups collapsed, and had not recovered 90 s after the return.** They shared three machines. One was the dead one, and a second lost half of its core to its host from before the death to the end. That left it about what it needs when calm. The first and the third
then each got about 10,000 datagrams a second for their keepers, where the other groups' got 1,800, and they had next to no time for handshakes. Their votes and reads rose too, so the likely cause is candidates, whose ballots and reads are still repeated quickly. That was not traced.

In all, 1,367 joins failed after the return, 0.6% of its writes took over a second, and the slowest took 89 s. Another 589 lines had no answer when the run ended. The load does not note a tab's group, but no other server's figures show such trouble. In the other 30 groups, the killed servers had 99%
of their share of the sockets again after 87 s. Over all 32 they did not within 90 s.

The first row of the plan, 25,000 calls on 24 cores with no machine over 70% busy, is missed at this price. A core carried 833 calls at a median of 61%, and 1,042 would take about 76%. The bottleneck is the cost of a message on a small server, about 180 µs with replication and the store.
Larger servers gather more in each turn, but a process here may open only 20,000 files.

### Adding a group, a move and an upgrade

Each test ran twice with the unoptimised build. The second runs were at 01056f19, with a page from half an hour before.

| | the slowest write, s | the slowest join, s | events |
| --- | --- | --- | --- |
| A group is added, a server moves, and another is killed, with 40 calls of tabs | 0.38; 1.20 | 1.10; 0.51 | all of 1,377; all of 1,332 |
| An upgrade rolls through three servers and one call | 1.04; 1.21 | 1.10; 0.72 | no promise broken |

[Earlier upgrades](rolling-upgrades.md) delayed no write by more than 0.52 s. The likely cause of the rise is that [a silent server is now asked at leisure](repeats-under-overload.md#when-a-server-dies) until a second one has been silent for 1 s. The test
stops each server 3 s after the last has returned, where the guide waits a minute. That was not traced.
