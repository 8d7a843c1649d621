# The log at size: many writers, many newcomers, long absences

All figures are from the simulator, and of one seed unless more are named. A cable uplink is 15 Mbit/s, and fibre 100.

## Many writers

Each of 150 members writes five lines of 200 bytes within 3 s, in a call without video.

| host | before | a brisk tree and deferrals |
| --- | --- | --- |
| Fibre | 9.7 s | 4.3 s |
| Cable | 28 s, and all 150 say `disconnected` | 15 s, and nobody does |

The log was held to 6 kB a second, which any edge of the tree carries. It now tries 40 kB while no member's reply shows it 24 kB behind. A cable host is then bound by the fifth of its uplink that the log may take.
The host also tells an author that a line only waits for its share, so the author stays `connected` and repeats itself less. The last two rows of the next table came after these runs, and charging for framing slows such lines by about a fifth.

One short line from each of 500 within 3 s needed no change: the slowest was acknowledged in 0.84 s. One member's 400 long lines took over 20 s, at a datagram for each round trip. An author now has four on their way while answers come and it is not deferred.

## A flood that cost frames

Sixty members flood a call whose host spends 71% of its uplink on video. We had blamed the rearranging of the tree, but the same calls without chat lose nothing. The host's datagrams, summed for each 100 ms, showed three causes.

| change, each on top of the last | calls that miss a frame |
| --- | --- |
| The above | 4 of 12 |
| Datagrams to the keeper count in the pacer. They took a tenth of the uplink unseen, and audio queued 40 ms longer | 2 of 12 |
| The host's word to everyone goes as bulk. Other changes to media were merged at the same time. It was undone in the last row | 9 of 16 |
| Long lines take turns. Everyone's first line was on credit, so a flood began at nearly three times the rate | 1 of 16 |
| Each entry is charged 50 bytes for its framing | 2 of 16 |
| The host stops telling everyone once the call is busy. A member who was never up to date had been told for ever | 0 of 16 |

## Many newcomers

After 1,100 visitors, a newcomer needs a snapshot of about 35 kB and 16 to 32 kB of events. More visitors add nothing, since the ledger keeps 1,024. A hundred newcomers all fetched that from the host, and all finished last.
A smaller encoding would save only a third, and forgetting visitors would lose their rights to chat. So a busy source now refuses, and those who were served first serve the rest.

| cable host, until the last of 100 is `connected` | |
| --- | --- |
| Before | 4.8 s |
| A source takes on 250 ms of work | 3.9 s |
| The same with planted accounts, which is quicker to run, as are the rest | 3.5 s |
| Askers move on sooner, and use late answers | 3.5 s |
| A newcomer keeps the host's word from before it caught up, and does not wait for the next | 2.6 and 2.6 s |
| A source takes on 100 ms | 2.2 and 1.9 s |
| 40 ms (50 was kept) | 2.2 and 1.8 s |

With a fibre host it took 1.4 s before the last three rows. The host also kept working out Unicode skeletons of every past name for each knock. It now keeps them, which was not timed.

## A long absence

A member who lacks 21,000 events whose holders have left reads them from the keeper. That took 12 s. The end of each answer overtook its pages, so the next request named an old place and pages came again.
The reader now waits for them, and asks for as many as its downlink brings in 50 ms, from 2 to 64. It takes under 6 s.

## After the host's death

On 200 calls of `host-loss-wired` without video and with 20 lines a minute, an acknowledgement's p99 fell from 541 to 492 ms. A waiting line now also goes to a new root, which takes chat before its first commit.
Sending each vote and the first write twice moved the time without a host from 406 / 705 to 397 / 737 ms, whose p99 rests on two calls. These were not measured apart.

The scenario as it is, with 400 calls at each of the seeds 8101 to 8103, before and after all of this file's changes:

| ms | before | after | target |
| --- | --- | --- | --- |
| An acknowledgement's p99 | 598, 455, 614 | 442, 442, 496 | 524 |
| The slowest | 770, 675, 1,452 | 1,226, 1,971, 1,042 | |
| Without a host, p50 | 430, 434, 438 | **422, 418, 430** | 400 |
| Its p99 | 803, 811, 778 | **754, 754, 786** | 700 |

The slowest ones were not traced. What is left of the election is the tree's suspicion, the probe and two round trips to the second nearest server.
