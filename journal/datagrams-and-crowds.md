# Fewer datagrams, and a crowd at the door

[tabs-and-phones.md](tabs-and-phones.md) left two things. A tab pays 100 µs for each datagram and a phone 300, so the root's processor was the largest cause of the tail. And a crowd of 150 left members without timely audio for over 6 s. All figures are simulated, with TURN in five regions. Pairs are the median and the p99 in ms.

## What the datagrams are

A temporary probe counted every datagram by its kind. These are 20 calls of `real-calls`, in datagrams a second.

| kind | a member sends | the root sends and receives | after: a member | the root |
| --- | --- | --- | --- | --- |
| Video on feeds | 124 | 454 | 127 | 488 |
| Halves of packets that did not fit | 39 | 145 | 0 | 0 |
| Video on uploads | 27 | 409 | 27 | 404 |
| Audio on feeds | 60 | 216 | 56 | 205 |
| Standbys' pulses | 33 | 62 | 31 | 53 |
| Reports of feeds and uploads | 24 | 140 | 19 | 87 |
| All | 385 | 1,893 | 328 | 1,680 |

After the changes, a datagram of audio often carries a small picture too, and most routine control rides in others. The 18 packets a second that had gone as halves are now among the video.

The limit is the bytes. A feed of 1.2 Mbit/s needs 136 full datagrams a second, and now takes about 190. Whole frames of 470 and 700 bytes fill 1,150 badly. Cutting packets across datagrams would gain up to 30% more, but one loss would then take two packets, and parity assumes otherwise. That was not built.

## Each change by itself

Each row takes one change away from all of them, on the same 300 calls of seed 9101. The p99 of so few calls moves by a third by chance, and the talker's rate by 10 kbit/s.

| | host's death | `wire_ratio` | talker | a phone's MB an hour | `orphaned` |
| --- | --- | --- | --- | --- | --- |
| Before | 174 / 967 | 1.712 | 544 | 1,245 | 44 |
| All changes | 176 / 487 | 1.687 | 528 | 1,147 | 0 |
| Without bundles of control | 178 / 565 | 1.690 | 534 | 1,130 | 16 |
| Without sound and pictures in one datagram | 170 / 451 | 1.699 | 519 | 1,130 | 5 |
| Without half the frame rate for tiles that a phone relays | 178 / 582 | 1.681 | 531 | 1,196 | 0 |
| With that for every page that relays | 172 / 471 | 1.706 | 518 | 1,114 | 0 |
| With that for every phone that watches | 174 / 430 | 1.694 | 524 | 1,130 | 1 |

Slower tiles raise `wire_ratio` though they send fewer bytes, since the control stays and the media shrinks. So they are kept only where the processor is the limit, and for a tile that is drawn small.

A datagram on a WebRTC connection may now have 1,180 bytes, where it had 1,152. WebRTC itself sends that much on every path. This ends the halves, which only the scenarios and programs had, since a page's own packets were cut to fit. It has no row of its own.

## A crowd

We expected the root to be busy with media. It was busy with connections. While 140 tabs joined in 10 s, the call opened 1.55 connections a second for each member. Half were between newcomers, whom the rendezvous introduces to each other: each dialled about twenty. The root's uplink of 9 Mbit/s carried 5 to 6 of control, mostly others' probes and tickets.

### What failed

The obvious cure was to open fewer. These are 12 calls of 60 and 16 of 150, of seed 9102. Each row takes one change away.

| | `audio_on_time` | join | gap as 140 come | host's death | `orphaned` |
| --- | --- | --- | --- | --- | --- |
| Before | 0.886 | 1,901 / 3,965 | 344 / 5,898 | 248 / 3,998 | 124 |
| All of these | 0.975 | 2,130 / 5,374 | 126 / 1,262 | 217 / 1,343 | 12 |
| Without bundles | 0.941 | 2,163 / 4,981 | 156 / 5,505 | 244 / 1,655 | 68 |
| New cameras upload at once | 0.968 | 2,163 / 5,046 | 112 / 3,080 | 242 / 1,851 | 18 |
| Newcomers dial each other again | 0.972 | 1,901 / 3,867 | 131 / 3,834 | 217 / 1,262 | 16 |
| Probes go on during a dial | 0.977 | 2,081 / 5,112 | 116 / 958 | 227 / 1,540 | 8 |
| The root answers every newcomer | 0.973 | 2,130 / 4,981 | 123 / 2,048 | 229 / 1,442 | 18 |
| Spare links open at once | 0.977 | 2,163 / 4,784 | 101 / 1,196 | 225 / 1,999 | 1 |
| A standby need not be connected already | 0.980 | 2,163 / 4,915 | 108 / 1,180 | 209 / 852 | 2 |

Only bundles and waiting cameras showed a gain, and the other five were taken out. Dialling only the anchors halved the connections, but made joins slower: an earlier newcomer is often the parent with a free seat, and a second connection takes another 1.2 s. The simulator charges a connection only its datagrams, and a real browser pays far more. So the last five are worth another try once it charges for that.

Keeping the backup free of children, so that it can take all of the root's, was within the noise: 246 / 1,180. Sending no video over a feed that is still relayed was kept. Our first form of it also stopped uploads to a new root, and took `talker_seen` in the cold start from 0.95 to 0.73.

### What worked

A dump of each second showed where the orphans came from. Three anchors let everyone in, at 15 a second. If one was a phone, its processor stood 500 ms behind for as long as it was listed, which is 25 s, even after it had handed over the root. It was often the talker or the host. And the anchors had no free seat, so every newcomer needed two connections in a row.

So the door now moves. A page that joined among other newcomers lists itself as an anchor once it is fed, and the next one pushes it off the list. The servers are unchanged. Each has eight free seats, and is listed for under a second.

These are 12 calls of seed 77, in which 146 tabs join 4 within 10 s. The 4 are drawn like everyone else, so the first root is often a phone.

| | `audio_on_time` | `talker_seen` | join | gap | `orphaned` |
| --- | --- | --- | --- | --- | --- |
| Three fixed anchors | 0.916 | 0.61 | 2,097 / 4,653 | 135 / 4,456 | 40 |
| Turns at the door | 0.977 | 0.74 | 2,130 / 3,604 | 122 / 1,163 | 0 |

Both rows have five smaller changes. The root names seats as soon as ten pages wait, and not only above 80 members. A guided newcomer also asks those who let it in. It hails nobody through a relay. A page passes on at most 1 Mbit/s of others' control, and a phone takes newcomers only while it has under 24 connections. Three of these together took `audio_on_time` from 0.854 to 0.869 on 8 other calls, which may be chance. None was measured alone.

## Spending less

A saver asks for less through its wants, and sets no cap at its parent. So it still has room for children, and a call of savers still has a root. The planner prices its seats above every phone's.

The first saver showed the talker and one more tile. That cost 225 MB an hour in `real-calls`, of which 55 were control and the browser's checks of consent. So it shows the talker alone.

Sound alone would cost 80 kbit/s at 50 datagrams a second, since each has 120 bytes of headers around 80 of sound, and the standby's pulses add 20 to 80. The whole budget is 100. So it comes in 20 datagrams a second, with no standby and no spare copies.

A phone's page captured 360 lines, and encoded them twice, once at 450 kbit/s and once at 1,400. It now makes no size that would show no more than the next smaller.

## A house that flooded itself

One more byte in a knock changed the draws of `Overload.OfAHousesDownlinkIsNotMadeByItsStandbys`, and it failed. Four housemates filled their line with audio, and the root kept advising optional moves, in each of which two feeds flow. A member whose downlink has no room for two feeds now ignores such advice.

## Before and after

Both commits ran the same calls, on seeds that had not been used. `real-calls` has 400 calls on each of 66101, 66104 and 66109, `top-of-the-hour` 32 on each of 66102 and 66110, and its cold start 16 on 66103.

| | before | after | target |
| --- | --- | --- | --- |
| `real-calls`: the host's death, p99 | 414, 524, 860 | 565, 487, 590 | 350 |
| Video then, p99 | 1,933 to 2,163 | 1,327 to 1,540 | 800 |
| `audio_on_time` | 0.9930 to 0.9944 | 0.9941 to 0.9951 | 0.995 |
| `wire_ratio` | 1.703 to 1.714 | 1.678 to 1.700 | 1.65 |
| `talker_kbps` | 520 to 525 | 518 to 526 | |
| `tiles_seen` | 0.908 to 0.926 | 0.919 to 0.928 | |
| `orphaned` | 47, 0, 20 | 0, 0, 0 | 0 |
| The median phone's MB an hour | 1,180 to 1,196 | 1,114 | |
| `top-of-the-hour`: the host's death, p99 | 19,923, 28,574 | 1,343, 1,262 | 400 |
| A join, p99 | 6,357, 8,192 | 4,653, 4,522 | 3,000 |
| `audio_on_time` | 0.736, 0.732 | 0.972, 0.957 | |
| `orphaned` | 1,203, 1,481 | 18, 58 | 0 |
| Its cold start: the host's death, p99 | 37,749 | 307 | 400 |
| A join, p99 | 12,059 | 3,572 | 3,000 |
| `orphaned` | 1,718 | 104 | 0 |
| `host-loss`, 800 calls | 99 / 573 | 98 / 565 | |
| `host-loss-wired`, 600 calls | 93 / 176 | 93 / 184 | |
| Video then, p99 | 590 | 926 | |
| `all-phones`, 47 calls | 205 / 582 | 223 / 967 | |

The last three rows are worse. Nothing here was meant to touch `host-loss-wired`, whose other figures are the same, so that may be chance, but it ran on one seed only. In `all-phones` it is probably real. On 78 calls each of seeds 71 and 72, with nearly the final changes, the p99 went from 705 to 934 and from 827 to 950, and the median stayed. The cause was not found.

For the saver, a fifth of the members of `real-calls` saved and a fifth took sound alone.

| the median phone | in 140 calm calls | in 200 with the deaths and loss of `real-calls` | target |
| --- | --- | --- | --- |
| A saver's MB an hour | 156 | 180 | 200 |
| Its `talker_seen` | 0.995 | 0.940 | 0.97 |
| Sound alone, MB an hour | 43 | 62 | 45 |

## What is left

- Take the changes that reach programs away one at a time in `all-phones`. Slower tiles and waiting cameras are the first to try.
- A join takes two connections in a row whenever the anchor has no seat, and each is 1.2 s. To get under 3 s, the rendezvous would have to introduce a newcomer to a free seat directly, or both would be dialled at once.
- Sixty real Chromiums opened about 700 connections for each host's death and return. The simulator should charge a connection's processor time before anyone tunes the dialling again.
- For `wire_ratio`, the next thing to try is cutting packets across datagrams.
- A relay-only member vouches for a meeting like a person, until the last person has been silent for 30 s. So a stranger who comes in that time reads the chat. The host would have to close the backlog when it admits someone and hears no person.
