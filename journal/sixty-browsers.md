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

| | first | second | the simulator, on the second's code |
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

The simulator tells the truth about the order of events, about joins at the median, and about the p99 of a death among machines that keep up. **It is kinder by over a fifth in three
ways, and has not been mended for them.**

1. **The median gap** is 31 ms longer in browsers. 24 ms of that is there when calm too. We believe that it is the browser's own threads, between the talker's
   microphone and the listener's media Worker, which the simulator does not model. We have not measured those threads apart.
2. **Concealed sound.** The simulator's listener waits 200 ms for a packet, and so misses nothing. A page's buffer is much shorter, to keep the delay low. At 10% loss on each of four
   or five hops, half the listeners had 60 ms concealed in six calm seconds, which is 1% of the sound. So the simulator's `missed_sound` says little about pages.
3. **Machines that stall** set the whole tail of gaps, joins and acknowledgements. A simulated page has a cost for each datagram, but never stands still unless a scenario pauses it.

A first join also spends 0.9 s, and 2.3 s at p99, in loading the member before the simulator's clock for a join would start.

## What else the runs showed

- Pages open many connections. By their reports of ICE candidates, each death and return of a host made about 500 new `RTCPeerConnection`s among the sixty in the second run, and 700 in the first. The simulator charges no processor time for those.
- In the first run one newcomer said `disconnected` for an instant, 0.4 s after it had connected. It had been without a parent for 5 s before that. It was not seen again.
