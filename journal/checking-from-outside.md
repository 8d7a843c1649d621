# Checking from outside

## The problem

The simulator's checker and the process tests were written by the code's authors, so they could
share its blind spots. `tests/outside` was written from the documents alone. Over 400 calls went
through it, of up to 36 episodes each. [testing.md](../docs/testing.md#from-outside) says how the promises are checked.

## With pages, servers' faults, the door and hands

The recorder had no browser, never struck a server, and checked the door and hands only in short trials. `--mixed` now records two Chromium
pages and three programs, which send 15 lines and hands a second. Each episode kills, pauses or cuts off any number of members and servers,
restarts them on intact, old or empty disks, and brings a stranger to a closed door. The checks demand a host whenever most servers run.

Everything below ran at about 9df6e960, on three shared cores.

| run | result |
| --- | --- |
| `--mixed 2 --seed 2`: 19 episodes, about 4,100 requests | Nothing was lost or misordered, and the door and hands held. **Both calls stopped early**, because a page's screen fell up to 50 s behind |
| Four calls of 20 from seed 500100: 102 episodes | Every check held |
| `--thin-gallery 1 --seed 266541`, which had failed once | Every check held. The earlier record is gone, so that failure stays unexplained |
| The record of `--pairs 1 --seed 266526` | The check is right. A dead companion keeps its seat while a newcomer seems to take the keeper's, so the host's restart waits for the dead one. It is a known issue |
| A call of 60 and four small ones from seed 500200, and the trials, all at once | **No verdict.** That was far too much for three cores. Processes stalled for up to 570 s, and the calls and trials timed out |
| The planted bugs | 15 of 17 were caught. One no longer compiled, and one had become harmless. Both were rewritten |
| A chair's meeting in three pages | Hostile text in the minutes, three time zones, a recording through a killed host, the lobby, the keyboard and 360 px were right. The manual misplaced the moderator's link, and Admit loses the keyboard's focus |

**The slow page.** Each event became a view, which the page drew in full, and each request waited behind those views. So a starved page said
`connected` while its Admit took 68 s. Since b822bd82 a view is posted only once the last has been taken.

**The harmless plant.** A lone restarted voter that elects itself can commit nothing. Two of three can, but they had every event in spite of an old
folder until the servers, which keep a copy, were down for those events too. The rewritten plant then loses 830 events in 40 calls.

A wrong guess was that pages would play the recorder's random audio. They need Opus's first byte.

## Before 0.5.0

The servers had become the default council, and pages had sound and picture. A tester who wrote none of that recorded what real clients
sent and got back. The scripts are not in the repository, but most finds became tests.

**Method.** Four members chatted while a moderator muted, unmuted and deleted. Each episode killed, paused, cut off or ended any number of members and
servers, and restarted them on intact, old or empty disks. A lone server kept its disk, and of three only one got a bad one, as did one member under `members`. About a third of the calls had
10% loss. Under `servers`, every live member had to get a line acknowledged *during* the fault if a quorum of servers ran, and otherwise had to say `disconnected`. Under
`members` a host was demanded only after the fault. The record was checked for one order, no gap, one answer for each request, each acknowledged line at its index, a fate for each unsaved
line, and no `forgotten` event without a deletion. Five faults that were planted in a record were each reported.

The mixed calls had two Chromium pages with cameras and two runs of the program, with no loss, cuts or mutes. Pages were closed and opened again, and after each episode had to hear and see each other.

| clients | council | servers | calls | episodes | acknowledged requests | wait for a line during a fault, median / longest |
| --- | --- | --- | --- | --- | --- | --- |
| The program | `servers` | 1 | 15 | 190 | 23,652 | 0.06 / 4.0 s |
| The program | `servers` | 3 | 15 | 216 | 26,513 | 0.06 / 4.6 s |
| The program | `members` | 1 | 7 | 176 | 17,445 | |
| The program | `members` | 3 | 7 | 185 | 17,257 | |
| Mixed | both | 1 or 3 | 3 | 56 | 1,188 | |

No check broke. All eight finds came from 56 plain stories, most of them written after reading the code behind a promise:

| find | outcome |
| --- | --- |
| A meeting whose last member only shut her lid never ended, so next week's newcomer got its chat | Fixed under `servers` |
| [A deletion spared lines that were waiting](bugs/deletion-spares-waiting-lines.md) | Fixed |
| [A line that was called lost was saved](bugs/line-called-lost-is-saved.md) | Fixed for its author |
| [An unmute that waits leaves a deputy unheard](bugs/waiting-unmute-leaves-a-deputy-unheard.md) | **Open** |
| [A change of council froze a waiting kick, and with it the chat](bugs/change-of-council-freezes-a-waiting-kick.md) | Fixed |
| [One refusal locked a moderator's link out of a browser](bugs/moderators-link-after-a-refusal.md), in two ways | Fixed |
| [A page is a stranger at its server's partner](bugs/page-is-a-stranger-at-a-partner.md) | **Open** |

A native listener got no packet from a muted page: not after a reload, a mute given while it was closed, or one that waited for the server. Chat expired at one server and at three,
whose wall clocks were moved on by days. But a member that has expired lines may still hand them to another who missed them. Firefox, screens, NATs and calls of over five were not tried.

## Before 0.3.0

The documents had gained promises that nothing outside checked: groups cut off one way, full and hung disks, the roll
call, stand-ins, orders that cross a split, and what `connected` means. Six checks, five kinds of call and seven trials
now do. Disks fail through a preloaded library, since a real full disk fails only when a file must grow, and a
recorded fault needs a known start. Two trials still fill a real one.

| round | commit | seeds | calls | episodes | acknowledged events | result |
| --- | --- | --- | --- | --- | --- | --- |
| First | a610faf, f86b272 | 810001 to 817002 | 25 | 480 | 66,354 | No event was lost or reordered. One pair waited where it was promised to go on, and audio queued in one thin gallery. 18 lost video packets in one call were unjudged |
| Second | fffa88c | 820001 to 820041 | 8 | 155 | 24,438 | All 44 trials held, and every check once `audio_in_time` was corrected. Nothing was unjudged |

In the first round the machine's load was about 50. Planned gaps had a p50, p99 and worst of 46, 144 and 287 ms, or 173, 735 and 736 under
bursts. When the host alone was killed they were 79, 409 and 439 ms, or 539, 546 and 547.

| seed | what was seen | outcome |
| --- | --- | --- |
| 813002, `--pairs` | A companion died, and a newcomer took its seat. 19 s later the host came back on an old folder, and the pair said `disconnected` for the 30 s that it was watched. The changelog promised that it would go on | The product is unchanged. The dead member was not dropped yet, so the host may have gone on with it, and the companion cannot vouch. The documents now say so, and the plan allows the wait. With its own folder the host resumed |
| 817002, `--thin-gallery` | Twice the call went, unasked, to a member that claimed 8 Mbit/s and had 4 behind a token bucket. For the 5 s that it hosted, audio took up to 660 ms, with no loss and no stall. That broke `audio_in_time` | **Open**, as at 0.2.0. The false claim won again 70 s after it had first failed |
| 811001 and 812001, `--one-way` | A group that nobody else hears says `connected` for 7.4 to 7.8 s, while its chat waits. It is fed for some 3 s more, and its 5 s start only when it takes a root of its own | That is the documented rule, so the checks count from there. It remains a long time to talk unheard |

The checks were wrong five times, and each was corrected by the documents and the record:

| it expected | but | it expects |
| --- | --- | --- |
| A peer's requests in its order (810002) | An order may now pass over 1 kB of waiting chat | The same, with that exception |
| `start` after leaving to begin a new call | It now returns while others are in the call | Both, in turn |
| A root at the last instant of a split (810008) | That fell in the 15 ms for which a member, behind bursts of loss, rightly had none | The same root on both sides of a blink under 500 ms |
| Three seats 1.6 s after a full disk had room again (812002) | The seat came back later. So the judge miscounted a majority, and the next full disk stopped a council of two, as documented | The recorder waits for the seat |
| All audio of a lossless episode in time (820031) | Packets sent 10 ms before its end met the next episode's bursts | The same, but for the last 400 ms. 817002 still breaks it |

## After the root left the host

The root, histories, snapshots, kicks, the pacer and galleries were all redesigned at once. The judge got
17 checks for them, again from the documents alone, and the recorder got divided calls, lost majorities,
shaped links and layered cameras.

`recovers_or_says_so` takes `disconnected` as an excuse, which was right while media needed a host. Now a
part without a majority must say `disconnected` and go on hearing its speakers, so that check would pass a
call that had gone silent. `each_part_has_media` and `parts_meet_again` take no such excuse. They need
to know who can reach whom, so their faults strike alone.

Layered video is renumbered on delivery, so it cannot be compared byte for byte. The recorder digests only
what follows the VP8 descriptor, and notes which frame each frame is predicted from. The judge can then say
what a decoder could show without running one, and sees faults that a decoder would conceal.

| seed or trial, commit | fault | outcome |
| --- | --- | --- |
| 300001, dc730b3; 300202 and 300204, d3cd7de | A host that nobody could hear stayed a root with no members, and said `connected` for 6.8 s with no media | 04daa4c did not end it (seed 310004, 2859108). Not seen at 172cdb0 |
| `host_dies_after_kicks`, 13c2875 | A member died, a voter was kicked and the host restarted. With every disk back and intact, half of the calls never had a host again | 8f38207 |
| 300206, d3cd7de; 300306 to 300308 and 300313, 2f5a474 | A call of three replaced a dead member, and one restart in the next seconds left it without a host for good | 8f38207 |
| 300108, dc730b3 | After an unmute, or a freeze of the sender, listeners got a frame whose reference they never had | ef92c2b and 8f38207 |
| 300217, d3cd7de; 300322, 2f5a474 | A change of size took the picture back by up to 700 ms | ef92c2b; 50 ms is a stated limit |
| 300214 and 300216, d3cd7de | On shaped links with no loss, audio took 450 to 620 ms for seconds after a relay or root gained children. Once 1.1 s, under a root that claimed twice its rate (300416) | open: 320024 and 320031 |
| 300314, 2f5a474 | A member 3,000 events behind said `connected` 1.7 s before it had a parent | 478a81f |
| `old_disk_in_company`, dc730b3 | `disconnected` kept its first reason, a NAT, when the cause had become the state folder | 478a81f |
| the same | An old disk did not wait for a voter that had joined under a second before, and was not listed yet. The fork was detected | a stated limit; the trial waits 4 s |
| the short run of `make test`, 5032298 | A kicked root's successor left 0.7 s later, and crowned nobody: gaps of up to 436 ms, in 2 of 17 runs | 172cdb0 |
| 300501 and 300503, a0609d9; 310006; 320006 | A power cut emptied the companion's disk, and the call of two never resumed. The companion exits after 30 s, saying that nobody has the events that it missed. A short log resumed: it was offered no snapshot until it had joined | b0d7a3e. `empty_companion` failed every time before it, and held three times after |
| 300407, 824e137; 310006 and 310008; 320007 | The host of two came back on a copy from an earlier history, and the call went on, mostly without a new history. No event was lost. On 310008 its own folder, given back afterwards, was then the old one, and stopped the call | open |

Only the last run counts as a measure. The product was changed for the earlier ones, which were not repeated.

| commit | first seed | calls | checks that broke |
| --- | --- | --- | --- |
| 2859108 | 310001 | 31 | The same as below, and `recovers_or_says_so` in one call. Four lost video packets were unjudged |
| 172cdb0 | 320001 | 31 | Those of three faults, below |

The run at 172cdb0 played all 740 episodes at a load of 10 to 45, with no case unjudged, and lost or reordered none of
93,494 acknowledged events. The emptied companion broke `one_tree`, `one_root_in_the_end`, `acked_survives` and
`plan_finished` in one call, the host's old folder `waits_for_hosts_disk` in one, and queues of up to 880 ms
`audio_in_time` in two. Planned gaps had a p50, p99 and worst of 42, 131 and 275 ms, or 193, 498 and 841 under bursts.
When the host alone was killed they were 101, 220 and 485 ms, or 290, 439 and 446.

In that run `host_dies_after_kicks` held, and failed with its planted fault as it should, but at another member
than the one expected. Either now counts.

Four expectations had been outdated by the documents, and were replaced:

| it expected | but now | it expects |
| --- | --- | --- |
| No RTCP at an encoder until a player asks for a keyframe | Advice on the rate comes each second | No PLI or FIR until then |
| An empty folder to start no later than its last run had got to | It starts from a snapshot | No later than its join or, after a quick return, the first index that nobody had applied |
| A call of three to stop on its last member's empty disk | Absent voters keep their seats, so three disks resume | The call becomes whole, with every event |
| Silence everywhere once a mute is applied anywhere | A backup that is cut off from the host may take over without the order. On seed 300606 two listeners got 22 ms of such audio | Silence once it has reached the speaker, the listener or its root |

Two new checks were wrong at first, and were corrected on the records that they had failed:

- `audio_in_time` blamed a queue for audio that had waited for its speaker to join, for its listener to wake,
  or on five hops of 78 ms. It leaves those out.
- `watch_is_obeyed` counted a tile twice when it passed from one talker to another. On uplinks of 3 Mbit/s it
  also wanted every tile, where the stated shares leave room for little but the talkers.

## What it found before

No run broke the order or survival of events, or a generation. The faults were in media and in
liveness. Plans have grown since the early seeds, so those now draw somewhat different calls.

| seed, commit | fault | outcome |
| --- | --- | --- |
| 108, 9ccdad0 | A newcomer replaying the log enforced an old mute on the media that it relayed: 480 ms lost | fixed |
| 215, 2936326 | A new host delivered 38 packets sent after an acknowledged mute | fixed |
| 202 and 220, 2936326 | One direction of one link to the host was cut. A speaker went unheard for 7.5 s, or a member got no events for 7 s, and all said `connected` | fixed |
| 201, 2936326 | A member back from a 34 s cut had 4 of its 11 held chats applied in 30 s | not seen since f6cad19 shared the log's budget fairly |
| 301, 2d6334d | A transfer to a member with no slots was acknowledged, and disconnected all 60 | fixed |
| 402, 30c39d8 | A transfer to a full successor: gaps of up to 399 ms | fixed |
| 603, 0d30de6 | A relay left just after its child's link to the host had healed: 436 ms | fixed |
| 802, d60acc1 | A newcomer's switch from stored to live video cost its children 15 packets | fixed |
| 806, d60acc1 | A member woken after 32 s got no events for 6.8 s | fixed |
| 825, d60acc1 | A host said `ready_to_sleep` while it was still host | fixed |
| 921, 23a9447 | A leaving relay held the only slot above it: 373 ms | fixed |
| 1115, 379c0b9 | SIGTERM during a partition took 3,062 ms | fixed |
| 1224, e6bf8c6 | A leave, a kick, a death and a restart within 310 ms left no council | a stated limit |
| 72013 to 72018, 73021 and 73022, 7811f13 | Thin, far links: 19 of 96 transfers passed 300 ms, mostly at the old host, and one took 755 ms | 1 of 96 at e05fb5f: 421 ms, seed 74016 |
| 72015, 7811f13; 74011 and 74016, e05fb5f | Thin, far links with loss: a host or relay left while it still had a child, whose subtree waited up to 381 ms | not seen on seeds 88029 to 88040 |
| 72002 and 72006, 7811f13 | In a call of two at 20% loss, a peer with an empty disk took 13 to 18 s to connect, behind a log of 4,000 to 5,000 events | It said `disconnected`, for up to 11 s. At dd6188a and 86f1421, seeds 130017, 130019 and 130022 took as long. [Fixed](event-delivery.md#a-long-log-under-loss): at 4add188 no call of up to 60 needed over 10 s to be whole |
| 88029, de35ec6 | Thin, far links at 20% loss: a leaving relay moved deep into the tree with its subtree: 336 ms | fixed in ad832fc: [the relay's slot was refused to its heir](late-audio.md) |
| 88037 and 88040, de35ec6 | The same links: after a transfer the old host was late to get a parent: 496 and 307 ms | two causes fixed in a5bbc38; not seen on seeds 99025 to 99036, 110025 to 110036, 120025 to 120036, or 130025 to 130036 |
| 99036, a5bbc38 | The same links at 10% loss: a leaving relay moved deep into the tree with its subtree: 309 ms | the same fault, fixed in ad832fc; not seen on seeds 110025 to 110036, 120025 to 120036, or 130025 to 130036 |
| 130003, dd6188a; 140001, 86f1421 | A call of 60 at 20% loss: an `unmute` reached one listener 402 and 352 ms after the host, so it waited 389 and 324 ms for that speaker | [changed in 05354b2 and 4d535bb](#late-unmutes); not seen in 150 unmutes at 4d535bb |
| no seed, dd6188a and 0.1.0 | `receivesVideo` was true at members whose parents had room only for audio | fixed in 86f1421, except at and below a peer of 0.1.0 |
| 130023, 86f1421 | A call of 3 with no loss: one audio packet was lost as a kicked host handed over | [fixed](#one-lost-packet) |
| 130041, 86f1421 | A call of 128 whose host claimed 10 Mbit/s: chat waited up to 36 s, so the call was not whole in 30 s | The limit was 2 kB a second, and members wrote 2.6. [Deputies](event-delivery.md#busy-chat-in-a-large-call) fix it, and the plan [holds on four queues](#four-queues). [The judge missed it](#wrong-guesses), and now reports it |
| 150010, 4d535bb | A gap of 803 ms at a host's death, after two hosts had frozen | [fixed](host-lease.md#freezes-that-no-patience-covers) |
| 160013, 6380246 | A gap of 2,244 ms at a host's death, just after the former host woke | [fixed](pauses-and-round-trips.md#the-same-mistake-in-the-lease) |
| 160503, a25e2c7 | A speaker made host just after it woke lost video | [fixed](pauses-and-round-trips.md#and-in-the-speakers-room); none in 30 such transfers at 4add188 |
| 130041, 200101 and 200106, 4add188 | Calls of 128 with delay were not whole in 30 s | They [overloaded the test network](#calls-of-128-overload-the-test-network), and hold on [four queues](#four-queues). Open: peers can keep a shared bottleneck overloaded |

Tight trees found the most: two or three slots each, and members with none.

## Tuned seeds and fresh ones

On seeds 74011 to 74026, 16 thin calls, `planned_gap` broke in 20, then 15, then 0 of 12,096 cases as
the product was fixed: a fallback on the new host, speakers told directly, and no seat planned at a
capped successor. So those seeds are tuned-on, and their 0 is no measure. Eight runs had fresh seeds, and
each was made once.

| commit | first seed | thin seeds | `planned_gap` broken | worst | other checks |
| --- | --- | --- | --- | --- | --- |
| de35ec6 | 88001 | 88029 to 88040 | 8 of 18,312 cases, in two transfers and a relay's leave | 496 ms | held |
| a5bbc38 | 99001 | 99025 to 99036 | 2 of 18,192 cases, in a relay's leave | 309 ms | `membership` broke in 1 of 135,381, by the [judge's mistake](#wrong-guesses) |
| 4504003 | 110001 | 110025 to 110036 | 0 of 22,002 cases, with a call of 128 added | 288 ms | held |
| d12233e | 120001 | 120025 to 120036 | 0 of 22,002 cases | 264 ms; 237 ms in thin calls | held |
| dd6188a | 130001 | 130025 to 130036 | 1 of 22,002 cases, after an `unmute` | 389 ms; 199 ms in thin calls | held |
| 86f1421 | 140001 | none; six calls of 60 | 1 of 10,620 cases, after an `unmute` | 324 ms | held |
| 4d535bb | 150001 | 150025 to 150036 | 0 of 18,192 cases, with no call of 128 | 239 ms | held |
| 4add188 | 200001 | 200025 to 200036 | 0 of 22,296 cases, with the aftermath plans added | 228 ms | held; calls of 128 ran apart |

The first two runs' broken gaps, and the third run's worst, were among a run's 9,072 cases of thin calls.
No case was unjudged. After the first run, two causes of the slow transfers were fixed: the plan was made while
advised moves were under way, and the old host never asked a planned parent that was still below it.
After the second, the [leaving relay](late-audio.md) was. After the third, a stuck relay's heaviest child
was allowed to take its slot. Three bad thin episodes of 432, then one, then none five times are too few
to measure the gain.

The fifth run's seeds were run once more at 86f1421, after a change made for its miss, so they are now
tuned-on too. `planned_gap` held in 18,192 cases, with a worst of 219 ms. But `nothing_lost` broke once, and
the call of 128 stopped after two episodes. Neither that run nor the sixth was repeated, and no check was
changed.

In the third run, the worst gap after the host alone was killed rose from 393 to 695 ms. On seed 110015,
a call of 6 at 10% loss, the next host came 691 ms after the kill, with no long stall of the machine.
Three episodes of the previous 30 s had cut off a host, which may have raised the patience. The cause was
not established. In the fourth run the worst was 534 ms, on seed 120023, a call of 3 at 10% loss. The
survivors said `recovering` 521 ms after the kill, with no stall of the machine, and had a host 4 ms later.
In the fifth it was 432 ms, on seed 130016, a call of 6 at 20% loss. In the seventh it was 803 ms, on seed
150010, a call of 6 with no loss. The first survivor said `recovering` 529 ms after the kill, and there was a
host 285 ms later. The machine did not stall then, but did so often in that run, and a host had been paused
in an episode 12 s earlier. That had [raised the patience](host-lease.md#freezes-that-no-patience-covers). In the
eighth it was 684 ms, on seed 200050, a call of 3 with no loss. Its host had been cut off, and the next one killed with a
gap of 517 ms, in the 15 s before.

All 29 trials held at 4504003, d12233e, dd6188a, 86f1421, 4d535bb and 4add188. Peers and state folders of 0.1.0 worked with 4504003
and with dd6188a, whose votes and replies to hails have a new field. Its peers also worked with 86f1421,
and both with 4add188. In mixed calls of 24, a third of them of 0.1.0, the delay of deputies showed in only two of
the steps under a new host, so a call of 40 with a sixth was added. It showed there in every such step.

Four fixes in the changelog were [tried once](#checked-once) at dd6188a, with 0.1.0 as a
control. All four held. The control failed only for the wrapped invite and the woken successor, so the
tries of the stranded crowd and of the seat without video say nothing about their fixes. The last showed
the wrong `receivesVideo`, because it counted video packets as well as reading `stats`. At 86f1421 the
field agreed with the packets at all 19 newcomers of the same two calls.

## Late unmutes

The worst gaps of the fourth to sixth fresh runs were no handoffs. In each, a listener in a call of 60 at 20%
loss waited for a speaker who had just been unmuted: 264 ms on seed 120001, 389 ms on 130003 and 324 ms on
140001. Promise 4 speaks only of handoffs, so `planned_gap` asks more here than it does. The check was
left as it is.

After the second of these, 05354b2 made the host repeat an order to a member that has left much
unconfirmed. The failing seeds then passed, but that says little: their plans hold only one planned mute at
20% loss in a large call. So calls of nothing but mutes [compared the two commits](#how-soon-a-mute-arrived).
The p99 of an order's delivery fell from 210 to 155 ms, and was lower on each of three seeds. The worst
stayed near 600 ms, where the simulated worst with short chat is 170 ms. Nine broken
gaps against five are too few to measure a gain.

What remained was mostly an order behind long chat: 14 of the 18 slowest were applied together with a line
of about 850 bytes, as one in six is here. On seed 140001 the listener lacked a line of 855 bytes,
one of four within 200 ms, and then applied 15 events at once, the `unmute` among them. That fitted the
rule of the time, that over 1,000 bytes of unconfirmed entries were sent again only when a reply is overdue.
Datagrams are not recorded, so the fit is all the evidence there is.

Since 4d535bb the host resends the entries that an order waits behind. The same three calls of mutes then broke
no check, and their worst gap fell from 566 to 189 ms. The p99 of delivery rose to 204 ms, but the machine was
far busier: every delivery over 200 ms met a stall, against 7 of 91 before, and 57 of those 182 were of one
order. The run was not repeated on a quiet machine, so the gain in delivery time is not measured.

### How soon a mute arrived

From the host's `applied` of a mute or unmute to each other member's, at 20% loss in calls of 60. These calls
are outside the suite. Each commit had three, on seeds 150001 to 150003, recorded and judged as usual, with
this plan. That makes 300 orders, half of them unmutes.

```python
Plan(seed, 60, HOME_LINKS, (Episode("planned", 20, (Step("mute"),)),) * 50)
```

| commit | deliveries | p50, ms | p99 | p99.9 | worst | over 200 ms | of those, during a stall | `planned_gap` broken, of 26,550 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| dd6188a | 17,700 | 34 | 210 | 345 | 589 | 221 | 36 | 9, and 1 unjudged |
| 86f1421, which repeats an order to a member that has left much unconfirmed | 17,700 | 34 | 155 | 292 | 600 | 91 | 7 | 5, with a worst of 566 ms |
| 4d535bb, which also resends what the order waits behind | 17,700 | 27 | 204 | 383 | 403 | 182 | 182 | 0, with a worst gap of 189 ms |

The last row ran beside 40 other calls, and its peers stalled 16,759 times, against 413 at 86f1421. Its 4,796
deliveries that met no stall had a p99 of 84 ms and a worst of 188, but that sample favours short ones. The change
was made for the misses on these seeds, so they are not fresh.

## One lost packet

On seed 130023 at 86f1421, the packet before the lost one went through the old host, and those sent from
13 ms after it came straight to the successor. The lost one would have reached the old host about 15 ms
after it let go, and the successor 26 ms before it became host. A speaker should be sending to both by
then. Whether it had not begun to, or the successor dropped its copy, cannot be seen from outside.
The cause was [a pause that passed for a long path](pauses-and-round-trips.md). At 4add188 that plan held every
check, and the eighth run lost no packet in 1,495,160 cases.

## Calls of 128 overload the test network

The plan of seed 130041 was first run again on a build between 4d535bb and 4add188, at a load of 35 to 43. It failed
at episode 15, on `plan_finished`, `one_tree`, `acked_survives` and `one_answer`. Round trips rose to 0.5 s everywhere,
and a member restarted with an empty folder never caught up. The single process of the test network was probably
saturated, which that record cannot prove. **No acknowledged event was lost.** All 2,728 were in the log at their
indexes, and the other 127 members had applied all that were due. That one member said `connected` for 29 s, but
applied nothing and got no answer.

At 4add188, that plan and a fresh one failed in the same way, beside each other and the trials, with hardly a stall. So
later runs had a probe: a datagram between two addresses with no rule, whose delay is the network's own. It also read
the netfilter queue's counters and the state of `impair`. These are all the runs, and simulations at the lowest
priority went on beside each.

| build | seed | ran beside | outcome |
| --- | --- | --- | --- |
| 4add188 | 200101 | the next, and the trials | stopped at episode 3 |
| 4add188 | 130041 | | stopped at episode 2 |
| 4add188, no delay | 200104 | the next two, and later three calls of 60 | all 25 held |
| 4add188, probed | 200101 | | stopped at episode 12; the queue overflowed in 106 of 121 samples |
| 0.1.0, probed | 200101 | | stopped at episode 12; it overflowed in 39 of 66 |
| 4add188, probed | 200106 | no other call | stopped at episode 1; it overflowed in 19 of 21 |
| dd6188a, probed | 200106 | no other call | stopped at episode 3; it overflowed in 27 of 31 |

Once behind, `impair` was always runnable. It passed about 60,000 packets a second, the probe waited about 150 ms, and up
to a quarter were dropped. That proves the saturation for the probed runs. The judge's stalls measure waiting for a
processor, so they miss a process that has one and is too slow.

Had the product begun to send more? Calls of 60 on seed 200105, side by side, say no. All three held every check.

| median packets a second | no loss | 10% | 20% |
| --- | --- | --- | --- |
| 0.1.0 | 18,500 | 21,900 | 24,100 |
| a build from before deputies | 18,800 | 21,900 | 24,100 |
| 4add188 | 18,400 | 22,300 | 23,900 |

So a call of 128 at 20% loss needs about 51,000, close to all there is, and any burst tips it over. The product has a
part in what follows: when all its paths share one limit on packets, it goes from 40,000 a second to 70,000, and can stay
there after the loss has ended. Three calls of 128 with delay did finish at 4504003 to dd6188a, which now fails too. Why they had room is not
known, and these few runs cannot say whether 4add188 gets out of an overload more slowly.

### Four queues

No plan calls for that overload, so 976fd69 spreads a call of over 64 members over four queues, each with its own
process. The product, plans and checks are unchanged. These are all the runs with it, two at a time beside simulations
at the lowest priority. Each played 25 episodes, with nothing broken or unjudged. Only 200201 was fresh.

| seed | packets a second: median, and most over 2 s | each queue's share | overflows | round trip over the drawn one, ms: p50, p99 | time in any stall | in one of the network |
| --- | --- | --- | --- | --- | --- | --- |
| 130041 | 42,200, 57,000 | 22 to 28% | 0 | 1.1, 4.9 | 13.7% | 0.5% |
| 200101 | 47,400, 58,100 | 24 to 26% | 0 | 1.2, 4.3 | 15.2% | 0.2% |
| 200106 | 43,400, 67,400 | 24 to 26% | 0 | 0.9, 4.2 | 12.1% | 0.3% |
| 200201 | 42,800, 55,400 | 22 to 28% | 0 | 0.9, 4.2 | 8.9% | 0.2% |

Packets and overflows are the kernel's counters. Round trips are the peers' `currentRoundTripTime`, less both seats'
drawn delays and mean jitter.

The change was reviewed separately, for whether it made the test easier:

- A seed draws the same delays, and every process gets the same rules. Loss and cuts act before the queues. With one
  datagram for each of the 16,256 pairs of 128 seats, all arrived, with the drawn delay and jitter at the median. At 20%
  loss 80.2% arrived, and across a cut none. With 64 seats there was one queue, and the same results.
- A stall of any of the four processes counts for the whole call, as any peer's does, though it holds up only a quarter
  of the pairs. That could turn a broken case into an unjudged one, but never into a held one. Here the network's stalls
  added about 0.1% of the time at most to the others'.

These calls no longer meet a shared bottleneck, so they say nothing about getting out of one. That stays a
[limit](#calls-of-128). The judge still does not notice a queue that overflows.

## Bad disks in calls of two and three

When two stopped resuming on the host's bad disk, three kinds of episode left `tiny_plan`, because the
outside cannot tell whether they should resume. `disk_plan` has them again, and accepts two outcomes:
the call becomes whole, or everyone says `disconnected` and nothing goes on until the folder is back.
That is as strict about events as before. It would not catch a needless refusal in those episodes.

At de35ec6, `--seed 88101 --pair-disks 6 --trio-disks 4` broke no check. Of its 66 episodes, 16 resumed
with the bad disk, and 50 stopped until the folder was back.

## Wrong guesses

- **That a miss during a stall is the machine's.** Seeds 108 and 802 were first only unjudged, and
  both were real. So unjudged cases are printed, and worth reading. A lost audio packet is now
  excused only by a stall near its own flight, where at first any stall in the episode would do.
- **That one process could send and receive all media.** In a call of 60 on a busy machine it stalled
  for up to 480 ms, and left 172 gaps unjudged in one call. With a process for each, no gap in 14 calls
  of 60 was.
- **That a call which is not whole in 30 s must break some check.** On seed 130041 at 86f1421 the recorder
  gave up on two unanswered chats, and ended the call. Both answers came in the second that it still
  recorded, so the judge printed no finding, and 23 episodes were not run. `plan_finished` now fails such
  a call. The recorder notes the plan's length and whether each episode ended whole, and a record without
  those is judged by its times. The same seed at dd6188a had waits of 47 s, but no wait for wholeness ran out.
- **That a paused peer stays paused.** When the shell that started the recorder ended, the kernel sent
  its orphaned process group SIGHUP and SIGCONT, and the peer left. Peers now get their own sessions.
- **That rules can be replaced freely.** Deleting an nftables chain drops every packet held in the
  namespace's queues, so the chain is flushed and refilled.
- The judge was wrong three times, in blaming a cut-off listener for a mute whose end it could not
  learn, the wrong side of a split for being dropped, and a failed move for the host's advice.
- **That a `leave` follows its cause within seconds.** A host left alone holds even that event until
  its companion has a seat again, so the judge called two true expiries false deaths (seeds 72001 and
  72002). Allowing the event until the member is connected was still too strict: on seed 99040 a member
  that had been dead for 36 s said `connected` 7 ms before the restarted host applied its `leave`. That
  false alarm is closed. Since 71a3b8f the judge dates a held `leave` by its place in the log. That alone
  passed one that came 17 s after the log had resumed, so since 938fbba one that follows `connected` must
  do so within 5 s, and within 1 s of the first event released. Both limits are the judge's own.

## The last run before the root left the host

At 4add188, 52 calls of 2 to 60 members from seed 200001 played 1,588 episodes. All 30 checks and 29 trials
held, and no case was unjudged. The worst planned gap was 228 ms, in a thin call's transfer at 10% loss.

A gap is one listener's longest wait for one speaker in one episode, while neither is `disconnected` or
paused; 20 ms is no gap at all. Audio counts however late it arrives.

| ms | samples | p50 | p99 | worst |
| --- | --- | --- | --- | --- |
| Gap, planned episodes | 20,589 | 58 | 144 | 228 |
| Gap, aborted move | 888 | 20 | 60 | 85 |
| Gap, the host alone is killed | 1,771 | 229 | 331 | 684 |
| Gap, other faults, the cut-off listeners included | 16,117 | 85 | 4,759 | 5,403 |
| From an episode's last step to its end: the call is whole, plus 1 s | 1,588 | 1,597 | 7,958 | 10,219 |
| A planned mute or unmute, from the host's `applied` to each member's: 32 orders in calls of 6 and 60 | 592 | 37 | 347 | 400 |
| Stalls of the recorder, over 30 ms | 15,001 | 48 | 321 | 2,778 |
| Stalls of the test network | 9,265 | 43 | 219 | 1,294 |
| Stalls of a peer | 79,322 | 48 | 249 | 910 |

The times include the machine's stalls. Two of 78 kills of a host left a gap of over 500 ms, both in one call of 3
whose host had just been cut off.
A peer enforces a mute until the `unmute` reaches it, so `planned_gap` counts a late one as a gap. It is
stricter there than the words of promise 4.

### Calls of 128

Each is `make outside ARGS="--seed SEED --huge 1"`, with the product of 4add188. Those with delay ran once each, two
at a time, on the test network of 976fd69, which spreads a call of over 64 members over four processes. All played
their 25 episodes. Every check held, and no case was unjudged.

| seed | round trips | plan | worst planned gap, ms | worst gap when the host alone is killed, ms |
| --- | --- | --- | --- | --- |
| 200104 | none | fresh | 103 | 175 |
| 200201 | 10 to 70 ms | fresh | 187 | 303 |
| 130041 | the same | failed behind one process | 136 | 335 |
| 200101 | the same | failed behind one process | 170 | 282 |
| 200106 | the same | failed behind one process; `nothing_lost` has no case | 197 | 316 |

The calls with delay sent a median of 42,000 to 47,000 packets a second, and up to 67,000 over 2 s. No queue overflowed.

**Limit: peers behind one shared bottleneck raise their packet rate, and can keep it overloaded.** With a single
process for the delay, which passes about 60,000 packets a second here, all four runs of those three plans stopped,
at episodes 1 to 12. In the two that were probed, that process held every packet about 150 ms too long and dropped up
to a quarter. The peers then sent about 70,000 a second, which kept it overloaded, at times for over 30 s. Audio came a
second late, and parents kept changing. Release 0.1.0 fails in the same way, and this is not fixed.

`plan_finished` and `one_tree` broke in all four of those runs, `one_answer` and `planned_gap` in two, and `nothing_lost`
and `acked_survives` in one. The worst planned gap was 2,083 ms. No acknowledged event was lost or reordered:
`acked_survives` broke because two members that needed the log said `connected`, yet had applied nothing after 30 s.

### Checked once

Outside the suite, on loopback. Release 0.1.0 is b2e7099. All held, but for what is in bold.

| promise | what was run | at |
| --- | --- | --- |
| Peers of 0.1.0 share a call with these, and ignore the new fields | Six mixed calls of 4 to 7, three founded by each version: with 8 children each, with 1, and with 2 at 10% loss and round trips of 30 to 50 ms. With each version as host: a transfer to it, a join by each version, a relay of each version leaving, and its death and return. Chat and audio reached everyone after each step, and the logs agreed. Nobody said `disconnected`, and no member at the end had counted a malformed datagram | 4add188 |
| Busy chat works in a mixed call | Such steps, and five members killed at once, under 20 lines a second at up to 10% loss. Four calls had 24 members, a third of them of 0.1.0, and one had 40, with a sixth. Every live member's line was applied once. Under a host of this version, the 40 were about 0.14 s behind it at the median, as through deputies, and those of 0.1.0 under 0.05 s. Answers took up to 1.2 s. **In the two calls of 24 that claimed 3 Mbit/s each they took up to 30 s**, with chat at about the host's whole share, and one peer of 0.1.0 counted 3 malformed datagrams | 4add188 |
| State folders of 0.1.0 open unchanged | Calls of 1, 2, 3 and 5 were killed and restarted with this version, and calls of 2 with one member of each. Every member printed the whole chat at its old indexes, and the call took new chat and a newcomer | 4add188 |
| A speaker that becomes host just after a pause keeps its video | 30 transfers in ten calls of 6, each just after a pause of 3.1 s. No packet was lost, and the worst gap was 63 ms | 4add188 |
| A stray word or a malformed option exits with 2 | `--name Ada Lovelace` before and after the invite, `--name --json`, and a malformed `--rendezvous`. Each message named the word or option | 4add188 |
| A request's id has 64 bits at most | 2^64 - 1 came back exactly. 2^64 and 10^30 got an `error` | 4add188 |
| A peer removes its SDP files when it leaves | One with a speaker's file got SIGTERM | 4add188 |
| The webcam call works as written | The README's commands with a test source, played by ffplay and decoded by ffmpeg | 1d69932 |
| The demo ends with all four promises held | `lanternhall demo`, which took 22 s | 1d69932 |
| The chat works | Typing, line editing, `/who`, `/stats`, `/help` and `/leave`, on a terminal | 1d69932 |
| The library's examples work | The C++ and C greeters against an installed library, by CMake and by pkg-config | 1d69932 |
| An invite may be wrapped just before a dash | At each of an invite's four dashes, as one argument and as two, before and after the options. All 16 got in. 0.1.0 refuses the two arguments | dd6188a |
| A crowd is not stranded if the host and the rendezvous fail just then | 20, 40 and 55 joined a call of 5, and both were killed once half, or all, were `connected`. In all six calls those members had a new host within 0.4 s, and the rest got in. 0.1.0 passed with 40 and 55 too, so this does not reach the fault that was fixed | dd6188a |
| A member that has just woken can be made host | A host slept, woke after 400 ms, and was at once given the role back, 5 times of 5. 0.1.0 refused all 5 | dd6188a |
| A newcomer gets audio where nobody has room for video | A host that claimed 1,500 kbit/s sent video to 7 newcomers that claimed 300, and one with 2,500 to 12 with 600. Each heard audio within 0.4 s, and 16 of the 19 got no video. 0.1.0 took up to 0.7 s, so this does not reach the fault that was fixed | 86f1421 |
| `receivesVideo` is false where there is room only for audio | In those two calls, 6 and 12 s after the last join, it was false at the 16 that got no video packet in 2 s, and true at the 3 that got video. It was true at everyone in an ordinary call of 6, and in calls of 6 and of 8, the latter thin, in which nobody sent video | 86f1421 |
| A child of 0.1.0 counts notices of withheld video as malformed, and is otherwise unaffected | A thin call of 8 had three such children. Each counted about 4 a second, and kept its parent, audio and chat. They say that `receivesVideo` is true, and pass no notice on. **So it was also wrongly true at a member of this version below one of them** | 86f1421 |
