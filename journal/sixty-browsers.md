# Sixty real browsers

## The question

The brief's largest call had never run as its users would hold it. Sixty Chromiums with cameras need over 100 cores, and on one machine they
measure each other's starvation. So one question needs many machines: **does the simulator tell the truth about a call of sixty tabs**, in its
gaps when hosts and relays die, its joins and its order of events?

## The design

| choice | alternative, and why not |
| --- | --- |
| Each machine has one browser, and works out the timetable for itself. The host dies because its own machine sees that it hosts. | One driver for all sixty would need a channel to each, whose delays would enter the figures. |
| A cull kills a fixed tenth of the tabs, and the verdict finds out afterwards who was below one. | Killing exactly one relay needs someone who knows the tree. The price is few samples: only 8 and 37 listeners were below a victim. |
| The judge of events is that of the process tests, run on the saved records. | A second judge would have to be checked itself. |

## The runs

Both had 60 virtual machines of four cores in three sites, and one more for the server. Round trips were 20 ms within a site and 50 between two.
Each browser's machine could send and receive 30 Mbit/s in packets of 1,500 bytes, and lost a tenth of what it sent. All cameras were on, and two
tabs spoke. The first run had the page of 1f5e8d79. The second had that of 53551cf3, with bundled messages, the gauge of a tab's processor, and
the changes for crowds. Pairs are the median and the p99, in ms.

| | first | second | the simulator as it was then, on the second's code |
| --- | --- | --- | --- |
| Broken promises | none | none | none |
| Gap in sound at 20 deaths of the host | 118 / 376 | 107 / 228 | 76 / 145 |
| The same for listeners whose way had no robbed machine | 102 / 130, of 42 | 107 / 157, of 545 | |
| The longest gap in six calm seconds | 145 / 225 | 79 / 150 | 55 / 78 |
| Gap when a relay dies | 320 / 751, of 37 | 95 / 122, of 8 | |
| Gap when 30 contend for 8 slots | 439 / 478 | 87 / 128 | |
| A first join, from the loaded member to `connected` | 1,368 / 5,234 | 1,122 / 2,611 | 1,049 / 1,704 |
| A line's acknowledgement | 149 / 987 | 138 / 520 | 112 / 324 |
| Listeners whose talker's picture froze at a death | 66% | 31% | 42% |
| Listeners with 60 ms or more concealed, at a death; when calm | 64%; 50% | 53%; 50% | 0; 0 |
| The browser of a leaf; of the root, % of a core | 97; 167 | 86; 158 | |
| Cores that a machine's host took, at p90 | 32% | 17% | |

**The second run is no measure of the changes between them,** since its machines were robbed half as much. Second by second, nearly every bad moment of the first
run came while the root's machine or a talker's lost over 30% of its cores. A talker was robbed throughout its contention. One root lost between 15 and 82% for half
a minute and kept its role, while everyone heard gaps of up to a second. The gauge of a tab's processor is meant for that case.

## The answer

The simulator told the truth about the order of events, about joins at the median, and about the p99 of a death among machines that keep up. It was kinder by over a fifth in
the median gap, in concealed sound and in every tail. We looked for the mechanisms behind each, measured them apart from the figures that they were to explain, and built those.

A first join also spends 0.9 s, and 2.3 s at p99, in loading the member before the simulator's clock for a join would start.

## What every tab pays

**Our first guess was wrong.** We took the longer gaps to come from the browser's threads on each hop, and meant to hold up every relay at random. But three Chromiums on a clean path
showed the same gaps over two hops as over one: the longest of a second was 32 ms at the median and 48 ms at p90, where packets leave every 20 ms. The root of the sixty, on machines that
were not robbed, saw 35 and 48. So the unevenness arises at the ends. A simulated page now hands each packet of sound to its member 2.5 ms late on average, and one in 250 by 20 to 35 ms.
We cannot tell the talker's part from the listener's, and charge all of it to the talker, which is the harsher for the protocol.

**A connection costs 45 ms of CPU.** That is how much more a leaf of the sixty used in a second in which it opened one (1,012 such seconds), and two cost 65. Twenty bare connections
cost the page's own thread and WebRTC's signalling thread 8 ms each, which is done one connection at a time. The rest is spread over the threads that datagrams pass, and the busiest
of those has a third of a datagram's cost. So a simulated page prepares one connection every 8 ms at most, and its datagrams wait 3 ms at each of the four round trips. A phone takes three times as long.

**A page's buffer is short.** `missed_sound` keeps its meaning, with a buffer of 200 ms. The new figure `concealed` plays each page's packets through the page's own estimator of delay,
and counts the listeners with 60 ms or more made up. It changes nothing in a call.

## What these machines paid

The hosts of the virtual machines took over 2% of the cores in 46% of all seconds, over 10% in 17%, over 20% in 9% and over 40% in 3%. A log-normal share with a median of 2% and a sigma
of 1.7 gives all four within 4 points. A machine's share was much the same 10 s later (a correlation of 0.53), and little so after 30 s (0.23). The scenario's key `stolen` draws such
spells, in which a page stands still for 6 ms at a time on average. That length is the one figure that was not measured. It is a guess at a scheduler's slice, made before the first run
and not tuned. Only `bench/swarm/hall.toml` sets the key, since a laptop or a phone has no such host.

## The simulator, mended

Each simulated column has four calls and 28 deaths. The real run had set aside only two calm windows, and everyone in one window shares its luck. So the calm rows here are of the six seconds before each next fault, in all columns but `before`. That makes 22 real windows.

| | real | before | what every tab pays | and stolen time |
| --- | --- | --- | --- | --- |
| Gap at a death of the host | 107 / 228 | 76 / 145 | 79 / 168 | 101 / 182 |
| The longest gap in six calm seconds | 68 / 146 | 55 / 78 | 62 / 94 | 74 / 137 |
| 60 ms or more concealed, at a death | 53% | | 43% | 50% |
| The same when calm | 14% | | 15% | 15% |
| A first join | 1,122 / 2,611 | 1,049 / 1,704 | 1,040 / 1,655 | 1,065 / 1,655 |
| A line's acknowledgement | 138 / 520 | 112 / 324 | 109 / 315 | 113 / 393 |

Gaps and concealed sound are now within a tenth, but for a death's p99, which is a fifth lower. Most of the old difference in gaps was the machines', and not the browser's. The
simulated deaths also have a worst gap of 3.1 s, which goes when nothing is stolen, and which only the first real run came near. Two tails are still kinder by over a fifth:

- **The real p99 of a join is one robbed founder.** Thirteen of the last 16 newcomers took over 2 s, whether or not their own machines were robbed, and each was connected within 150 ms of
  learning the host. That host was also the root and an anchor, and had been losing 20 to 47% of its cores while its browser used two of them. With `stolen = 0.2`, simulated joins take 1,245 / 2,261.
- **Acknowledgements** pass a WebSocket, whose loss in the model holds up nothing behind it. TCP at 10% loss does. We take that for the cause, and have not modelled it.

## What else the runs showed

- Pages open many connections. By their reports of ICE candidates, each death and return of a host made about 500 new `RTCPeerConnection`s among the sixty in the second run, and 700 in the first.
- In the first run one newcomer said `disconnected` for an instant, 0.4 s after it had connected. It had been without a parent for 5 s before that. It was not seen again.
