# Getting a committed event to everyone under loss

## The problem
The outside check saw a listener in a call of 60, at 20% loss, apply an unmute 338 ms after it was
acknowledged. It heard nothing of that speaker meanwhile. A story with the same loss showed that this
was no rare case: one member in a hundred waited 320 ms in a busy call, and 620 in a quiet one.

Members without a seat are mostly told of events without being asked for a reply, which spares the
host 55 replies an event. A lost message waited for the next event, or up to a second. It was meant
to go in up to three copies on a lossy path. But such a path carries about one datagram a second, so
its measured loss lags by many seconds, and a message of over 255 bytes got no copies at all.

## The options
| option | verdict |
| --- | --- |
| More copies, by measured loss | The measurement is what fails. Even a voter's path has lost two datagrams half a second after loss sets in. Copies sent together are also lost together |
| Ask every member for a reply | Each try costs a round trip, and each event brings the host a wave of replies |
| Fetch on hearing a speaker who seems muted | Mends only the unmute, and only after a round trip |
| Repeat each event a few times, whatever the loss, and ask for no reply | Kept |

Orders are rare and media waits on them, so they get more repeats, closer together, and one request
for a reply, which ends the repeats on a clean path.

## Results
60 members, with 20% loss from half a second before each of 100 requests. The time is from the host's
applying it to each member's, in ms: p50 / p99 / worst.

| | before | after |
| --- | --- | --- |
| order | 15 / 620 / 1,015 | 15 / 75 / 150 |
| order, among 20 chats a second | 70 / 320 / 600 | 25 / 70 / 170 |
| chat | 15 / 585 / 1,020 | 15 / 150 / 250 |
| chat, among 20 a second | 70 / 315 / 595 | 50 / 250 / 440 |
| loss-20.toml at scale 0.003: `ack_ms` p99, `wire_ratio` | 340, 1.518 | 246, 1.520 |
| evening.toml at 0.002: the same | 246, 1.1125 | 246, 1.1132 |
| `control_peak`, mean of 100 calls of 52 to 60 in an outage | 302 | 300 |

## What went wrong on the way
- The first version raised that mean `control_peak` to 310. With repeats, a member need not confirm
  an event within a second, so the request for a reply now waits for the idle message, about 2 s.
  Chat whose five tries are all lost waits for that too.
- It also put off every request for a reply until the last was overdue. A member that knocked after
  a long silence then got an answer that asked nothing, and caught up late.
- A member that had not answered for a second was sent no entries. At 20% loss each way that happens
  to members who hear well, so orders now go to them too.

Most of `control_peak` is not the log's to lower. Voters' replies are about 90 a second and idle
members' 30, and the rest belongs to other parts.

## Repeats that stopped
A later outside run saw an unmute reach one member of 60 after 402 ms, at 20% loss among 20 chats a
second. Eight tries are all lost once in 400,000, so we looked for a way in which the repeats stop. They
did, once more than a datagram of entries was unconfirmed, and a few lost replies bring that about. The
record cannot show the host's state, so this is the likely cause and not a proven one.

An order is now repeated with the newest datagram's worth of entries, since a member whose replies were
lost most likely holds the rest. The story above with 120 orders, and chat of three lengths, gives the
p99.9 and the worst in ms:

| bytes of chat | before | after |
| --- | --- | --- |
| 20 | 100, 120 | 105, 110 |
| 100 | 110, 225 | 100, 105 |
| 250 | 160, 235 | 130, 175 |

That was not enough. With 150 unmutes on real processes, five still left a listener waiting 302 to 566 ms,
and most of the slowest were behind a chat line of several hundred bytes. Our story had lines of one
length. When a long line is lost, the newest datagram does not fit the member's log, and its refusal was
ignored until a timeout. With one line in eight of 300 to 900 bytes, and 30 ms round trips (three or four
seeds of 6,000 deliveries):

| | p99.9 | worst |
| --- | --- | --- |
| as it was | 185-235 | 230-365 |
| each order resends all that is unconfirmed, once | 185-200 | 230-275 |
| each repeat resends it, up to four datagrams | 130 | 160-205 |
| a refusal resends it, and uses up a repeat (chosen) | 130-140 | 155-185 |

The last sends nothing to members that have merely lost their replies.

## Busy chat in a large call
A call of 128 whose host had 10 Mbit/s admitted 2 kB of chat a second, members wrote 2.6 kB, and lines waited
up to 36 s. The test network limits no rate, which hid the worse half: in the simulator that chat also
broke the video. Admission counted one copy for each member, a fifth of the uplink. With headers, repeats and
unconfirmed entries carried again, the host sent 3.7 Mbit/s, in unpaced bursts of 127 datagrams.

| option | verdict |
| --- | --- |
| Let requests use what media leaves | A host of 128 is full of children, so nothing is left when it matters |
| Count the true cost | Protects the video, and doubles the waits |
| Pass entries down the tree | The log would depend on the tree, and every relay would need loss repair with state for each child |
| Deputies push to their members | The same state, in fewer peers |
| Members fetch from deputies, and those from the host | Kept. An answer needs no state, a loss is mended by the next fetch, and the fallback is the same message to the host |

Rate-limited uplinks, video at 900 kbit/s, 30 s of chat with one line in seven of 850 bytes. One seed, on which
the design was developed. Each cell has the p50 and p99 from writing to applying in ms, the host's log traffic in
kbit/s, and frames on time.

| members, uplink, lines a second | before | after |
| --- | --- | --- |
| 128, 10 Mbit/s, 20 | 355 / 20,695; 3,665; 0.793 | 220 / 330; 723; 1.000 |
| the same at 20% loss | 710 / 8,335; over 2,151; 0.306 | 280 / 705; 1,186; 0.992 |
| 128, 10 Mbit/s, 200 | 852 lines admitted; over 3,328; 0.322 | 1,498 lines; 1,400; 1.000 |
| the same at 20% loss | 630 lines; over 4,025; 0.126 | 1,001 lines; 1,683; 0.945 |
| 128, 10 Mbit/s, 3 short ones | 155 / 325; 1,170; 1.000 | 210 / 310; 248; 1.000 |
| 60, 10 Mbit/s, 20 | 165 / 2,015; 2,819; 1.000 | 225 / 335; 647; 1.000 |
| 60, 30 Mbit/s, 20, at 20% loss | 135 / 335; 4,318; 1.000 | 235 / 555; 2,051; 1.000 |
| 20, 3 Mbit/s, 20 | 835 / 13,705; 1,410; 0.881 | 245 / 2,035; 494; 1.000 |

The price is 60 to 100 ms at the median, and about 35 kbit/s at the average member. The calls of 60 at 20% loss also had an
order each second, which took 35 / 120 / 210 ms (p50 / p99 / worst) before and 30 / 145 / 210 after. With 10 Mbit/s those
were 55 / 1,190 / 2,035 and are 50 / 330 / 545: an order still costs the host a datagram or two for each member at once.

What went wrong on the way:
- With the deputies' answers lost, everyone turned to the host, whose answers filled its uplink, so that the deputies
  fell behind too. Answers are now rationed, and deputies come first.
- The host waited for a member to confirm its source before it stopped sending. The onset of a flood then cost 2% of frames.
- Scaling the admitted rate by (1 - loss)^2 raised frames under a flood at 20% loss only from 0.88-0.98 to 0.94-0.99
  (four seeds), and made ordinary lines wait 10 s. Dropped. A full host at 20% loss has no room for both.

## A long log under loss
A newcomer got 10 datagrams for each round trip, and all of them again after a timeout. At 20% loss nearly every
window had a hole. A refusal already names the datagram that came early, and members keep those, so only the lost
ones need to go again, with no new field. Seconds for 790 kB, the median of six seeds, at 0 / 20% loss:

| | 10 Mbit/s, 42 ms | 10 Mbit/s, 162 ms | 3 Mbit/s | 1.5 Mbit/s, nearly full of media |
| --- | --- | --- | --- | --- |
| as it was | 3.5 / 12.2 | 13.2 / 39.2 | 4.3 / 16.0 | 10.9 / 24.6 |
| only the lost again, in a window for 30% of the uplink | 3.2 / 5.3 | 6.1 / 9.4 | 13.0 / 21.0 | 18.6 / 31.7 |
| and paced, by what other traffic leaves (chosen) | 1.3 / 2.1 | 3.6 / 6.2 | 5.6 / 8.5 | 15.5 / 20.9 |

Thin uplinks without loss are slower than they were. At 1.5 Mbit/s the old bursts delayed 7% of another member's media past
200 ms, and now none. Pacing alone sent a 1 Mbit/s downlink the log 2.5 to 3.7 times over, so a window that shrinks
when the round trip rises stays: 12 s and 1.02 times, against 19 s and 1.6 times before.

## Two ways in place of five
By now the host had a window, blind repeats, messages that asked nothing, backlogs and deputies, three of them with a share of the uplink
of their own. All began at the host, so a member that reached only its parent applied nothing, and a parent that could not
hear the host went on feeding a member who had been kicked.

We had turned down the tree because the log would depend on it, and relays would need repair state. Neither holds once telling may
fail and a fetch from anyone mends it. So Raft's window is left to the voters, and committed entries are told and fetched.

| option for members without a seat | verdict |
| --- | --- |
| Fetch only, from the parent | A polling interval at each of four or five levels |
| Tell down the tree only | Orders would wait on each hop's losses, and on a tree under repair |
| Tell down the tree, and from the host too while that is cheap | Kept |

Both at seed 9202, with the pacer in place: dbdda38, and 5ef7378 with the first three mends below. Times are p50 / p99 in ms.

| | before | after |
| --- | --- | --- |
| 60 members, 20% loss: an order | 15 / 75 | 15 / 55 |
| the same among 20 chats a second | 20 / 70 | 25 / 65 |
| chat | 15 / 130 | 15 / 90 |
| chat among 20 a second | 55 / 240 | 40 / 125 |
| 128 members, 20 lines a second | 220 / 305 | 155 / 200 |
| the same at 20% loss | 285 / 720 | 195 / 455 |
| there, log traffic of the host and of the mean member, kbit/s | 1,217 and 55 | 897 and 82 |
| loss-20.toml at scale 0.003: `ack_ms`; `wire_ratio` | 124 / 233; 1.540 | 126 / 238; 1.541 |
| evening.toml at 0.002 | 125 / 225; 1.148 | 126 / 221; 1.148 |

The code did not get shorter. What it lost in repeats and deputies, it gained in snapshots, reads from disk and errands.

What went wrong on the way:
- At 20% loss the p99 in the call of 128 was 1,300 ms. We blamed lost fetches, and copying them changed nothing. A relay short of room was
  serving its children in order of id, so the last waited seconds. Longest waiting first gave 425.
- Each hop sent an errand in three copies, each of which was passed on, and authors who only waited for their share took that detour.
  Under a flood at 20% loss the mean member sent 1 Mbit/s, and four fifths of the media was lost.
- A member that had once fetched from the host was then always ahead of its parent, so it never stopped. It now stops as soon as anyone tells it anything.
- Word of the host's age went to and fro between peers, growing younger by each trip, and kept them `connected` with no host. It is now believed only from upstream.
- Behind a shared bottleneck the log sent up to 1.34 times as much as before it. Lagging children were told entries and fetched them too, and the
  controller's sign of congestion comes and goes. With one source at a time and the sign held for 5 s, a flood in a call of 30 sends 0.19 to 0.90 times
  as much (five seeds at each of 10, 15 and 20 Mbit/s).
- Fetches are copied on a lossy path, and each copy was answered in full. A newcomer behind a narrow link was sent its 32 kB over three times.

## Whom to ask
In the search, single members had no host for over 6 s while the rest did (seed 60201, calls 100269, 122334, 51770
and 76083). We expected lost announcements. In fact each was a newcomer whose join had committed, and who could not get the
log. Its questions showed why. It asked the host three times, at timeouts of 500 to 800 ms. The questions were lost on a path through a busy
relay, or the answers were, or those waited behind the host's full uplink. Its parent came fourth, if it had one by then, and after
that the host took turns with contacts in no useful order, most of them relayed too. A direct neighbour often answered within 200 ms.

Now only a source whose word has got through is asked again. The parent and the host take turns with the other contacts, of which the
direct and near come first. Below are the `orphaned` violations in 100 calls of three of those scenarios, at two fresh seeds (88123, 99417).
The fourth scenario had none, at the first seed.

| scenario of call | before | after | also shunning relayed sources, at the second seed |
| --- | --- | --- | --- |
| 100269 | 2, 9 | 0, 1 | 4 |
| 122334 | 86, 125 | 76, 32 | 44 |
| 76083 | 9, 16 | 0, 10 | 10 |

The last variant was no better, and was dropped. A search of 3,000 calls (seed 77311) had no such violation either way.

This mends a part. Those that we looked at of the rest are again newcomers, in the first seconds of a call of up to 60 who all arrive at once on thin
uplinks. Answers go as bulk, which gets nothing while a pacer is over 150 ms behind, and one was seen to wait 2 s. Sending a newcomer's short answers as
control did not help overall: at the second seed it gave 3, 45 and 1, and 1, 29 and 10 when the host was left out of it. Both were dropped.
