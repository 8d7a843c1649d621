# The servers as the default council

## The problem

[Both councils](council-policies.md) worked, but nearly every test ran under `members`. With the default changed, about 220 of 1,260
tests on virtual time failed, and 14 of the first 570 tests of real processes. Most only waited for voters. The rest, and the search, showed the faults below.

## What was wrong

| finding | cause | change |
| --- | --- | --- |
| On slow disks, or when round trips grew suddenly, two members unseated each other for over 6 s | A host that saw a higher term stood again at once, and the keeper does not probe a host's own ballot. That undid the rival's election, and the rival did the same | An outvoted host waits 600 ms and four round trips for the rival's certificate. A candidate that meets a rival's votes waits a round trip or more |
| A stall of 300 ms cost two elections | The heir dropped a ballot that it had won, because it heard the host again | A ballot that the keeper has is seen through |
| A restarted lone server elected two members in one instant | It granted every waiting ballot with a higher term | It grants one, and refuses the rest and their repeats |
| The larger part of a split call had no host for just over 6 s | Members supported a candidate only after their own 4 s of patience, and the host counted members whom it had not asked for 2 s | Support needs 2 s of silence, a probe makes the host ask everyone, and it gives way after 1.5 s |
| A lone survivor that was no deputy took over 6 s | It waited for the deputies' turns after its own patience | Those turns count from the host's last word |
| A mute that the host acknowledged as it died did not bind its heir | Members got only committed entries | Deputies get a mute or kick at once |
| A member was not told of a successor that had died at once | It heard of the next host before it had that one's entries | The winner sends on what it read from the keeper, and hosts are reported in order |
| Idle members asked their parents for the host's word | The keeper's word is up to a second old as the host passes it on | Idle heartbeats come every 1.5 s, not 2 |
| A leaving root spun | Its successor of last resort was being kicked, so the transfer was called off and begun again | It is not chosen |

The first cure for duels made only a host that had consented wait. The search then found the same duel with no consent, so that was replaced.
A wait that grew with the servers' sync time was tried too. It was needless, since a certificate counts at a server before it is synced.

## Measurements

Each is one run of the simulator with seed 7001, on the same calls under both councils. Times are p50 / p99 in ms. The samples are small, so
most p99s rest on one or two calls. The first three regions now have a server each.

| | `members` | `servers` | target |
| --- | --- | --- | --- |
| **`evening`**, 24 calls: an acknowledgement | 152 / 426 | 145 / 393 | |
| A join | 446 / 1,081 | 455 / 1,024 | |
| **`host-loss-wired`**, 200 calls: time without a host | 365 / 647 | **414 / 762** | 400 / 700 |
| An acknowledgement, with those that span the death | 139 / 524 | 139 / **623** | no slower |
| Members without a host after 6 s, of about 2,800 | 40 | 0 | |
| **`loss-20`**, 24 calls: changes of host | 0 | 0 | no more |
| **`endings`**: without a host 6 s after six of eight die | 198 of 200 | 0 of 200 | 0 |
| The same after a pair's host dies | 98 of 98 | 0 of 98 | |
| Time without a host after all 24 die and return with no folders 1 to 3 s later, 10 calls | for good | 2,392 / 3,067 | 6,000 |

In `large-region` a quarter of the hosts die with their whole region.

| servers lost | calls | without a host at 6 s, `members` | `servers` | audio gap, `members` | `servers` |
| --- | --- | --- | --- | --- | --- |
| None | 40 | 0 of 121 | 0 of 109 | 180 / 762 | 166 / 664 |
| One | 80 | 1 of 167 | 0 of 157 | 154 / 647 | 154 / 860 |
| All, for 12 s | 40 | 0 of 121 | all 109, until the servers return | 168 / 647 | 168 / 819 |

No run had a violation, and nobody lacked media after 6 s. With all servers lost, frames on time were 99.70% and 99.69%, but under `servers` members said
`disconnected` 462 times, and lines waited for up to 12 s. That is the whole case for `members`. The 157 members are too few to show the target of 0.1%.

## The election's time

Time without a host was 496 / 770 with another seed, a probe of three round trips and servers in no region. With a probe of one and three quarters, twelve
probes in place of eight, and regions, it was 434 / 868. Those were not measured apart. The scenario restarts every server 8 s before the death, and a
deputy that had not noticed needed a new handshake. A keepalive of 5 s in place of 10 gave 414 / 762 by itself. It gains nothing without a recent restart, and adds about a sixth to
a call's idle datagrams at the servers.

What is left is the tree's suspicion, and about 3.75 round trips to the second nearest server. A shorter probe leaves too few answers on a lossy path.

## The search

Under `servers`, seed 12 failed 7 of 3,000 calls before the changes for split calls and restarted servers, and 3 after them. One of those was the duel, one had a full link, and one is a
restarted member behind a symmetric NAT that took 20 s to get in, for no known reason. After all changes, the fresh seed 4101 failed 1 of 3,000. That was the checker's
fault: it gave a member whose kick waited no paths, even once that member had been elected. None lost or misordered an event.

Seed 5203, with both councils drawn, failed 1 of 2,500. In its call 114 the larger part of a split call had a host only after 6.4 s, because [two waits ran in a row](bugs/split-just-after-a-server-restarts.md).
