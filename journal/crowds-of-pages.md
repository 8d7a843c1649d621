# Crowds of pages on thin links

With pages, the search fails in one or two calls of 100. We tried to mend that by making a crowd's arrival cheaper. **Nothing that we tried helped, and none of it was kept.**
All figures are from the simulator at 9df6e960, with `search --pages --council servers`.

## What fails

We kept only calls of 14 or more members that have a kind of link under 1.7 Mbit/s, which is a sixth of all. They include all five failures among the first 600 calls of seed 7.
Of its first 1,600 calls, 258 are such calls, and 14 of those fail.

| cause | calls of seed 7 |
| --- | --- |
| The founder's uplink of 1.3 to 1.5 Mbit/s is full while a crowd joins | 391, 396, 769 |
| A downlink of 0.8 to 1.4 Mbit/s is full. Where we traced it, its member was the root or was being knocked at | 102, 457, 491, 1446, 1493 |
| Housemates fill their link | 798, 1501 |
| A member's uplink is full of what it relays for others | 1218 |
| No link is full, and some members find no host: a newcomer behind a symmetric NAT; ten or more after a partition | 739; 835 |
| A guest is admitted during outages of the servers. It says `waiting` for 4 s more and `joining` for 2.1 s, but never `disconnected` | 942 |

We counted the bytes on the full links by kind of message. No kind has a majority. In call 391, the founder offers 2,450 kbit/s to an uplink of 1,360 in the worst second.
Of that, 820 are the checks of connections being made, 470 are probes, 350 are the feed and 190 are a train. The modelled checks repeat every 100 ms, so behind a long queue each goes several times, and no pacer sees them.
In call 102, uploads to the root grow from 450 to 1,300 kbit/s on a downlink of 1,360, and the root keeps its role for 6 s.
In calls 491 and 1446, with some of the changes below, the root's role passed to a member with a downlink of 780 kbit/s, whom everyone then dialled.

## What we tried

| | change |
| --- | --- |
| A | A member makes at most 8 connections at once, besides those to hubs and its parent |
| B | A member that is fed sends no relayed greeting to a newcomer whom the rendezvous introduced |
| D | Cards count towards the call's size, so that the full mesh ends sooner |
| K | Knocks slow down with the call's size and the round trip, and go to other members only over direct links |
| T | No train goes through a relay to or from a page |
| V | A relayed link that is direct only on demand is doubted as late as a direct one |
| N | A newcomer waits 3.5 s before it asks for support against a host that it has not met |
| S | A newcomer that lacks a quarter of the members' cards does not take the root's role |
| P | No spare link goes to or from a lagging member, a fed member does not dial those who fail to answer, and only a successor is the third hub |
| Y | Trains avoid the hubs, as they do in calls of over 80 |

These are the 697 such calls among the first 4,500 of seed 8, which we had not looked at. Counts this small are uncertain by about 5.

| changes | calls that fail | audio on time | join in ms, p50 / p99 |
| --- | --- | --- | --- |
| None | 20 | 0.936 | 1,393 / 4,981 |
| P | 20 | 0.937 | 1,393 / 4,719 |
| K, T | 27 | 0.937 | 1,409 / 5,505 |
| D, Y | 23 | 0.936 | 1,393 / 5,308 |
| N, S | 20 | 0.937 | 1,393 / 5,898 |
| B, D, K, T, V | 22 | 0.938 | 1,393 / 5,112 |
| All but A and Y | 25 | 0.937 | 1,393 / 6,029 |
| All but A | 23 | 0.936 | 1,393 / 6,226 |

A was tried only on the 11 calls of seed 7 with a full link, each in three versions with slightly longer paths. With no change, 24 of the 33 failed, and with A alone 25.
Beside four other changes, a limit of 8 failed 22, and a limit of 5 failed 31 and took the median join from 2.4 to 3.1 s.

## Wrong guesses, and what is left

We took these failures for a collapse that repeated checks and knocks keep up, and expected a limit on either to end it. But a newcomer that waits for its connection greets, knocks and sends tickets
through relays meanwhile, and the relays are often the same thin members. Trimming several kinds of message at once left the links full too.

These have not been tried: uploads that shrink when the root's downlink is full; a flooded root that hands over before its successor's uplink has been measured;
and anchors chosen by their links, so that a thin founder is not the one whom everybody dials.

`ACrowdOfTabsHearsAFounderOnAThinUplinkAsSoonAsOneOnFibre` shows the first cause in under a second. On 21 seeds, the crowd heard 17 to 45% of the audio in time from an uplink of 1 Mbit/s, and all of it from fibre.
