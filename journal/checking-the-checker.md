# Checking the checker

## The problem

Three bugs that were planted by hand passed the search and `half-finished.toml`:

| bug | why it passed |
| --- | --- |
| The old generation is admitted for 50 ms, on a path that skips the trace | The checker judged admissions, and the peer reported them itself |
| Room ignores the uplink | The checker compared slots with the room that the peer stated |
| Leases are enforced only by a timer | The trace had no leases |

The search also dropped every `orphaned` of a call in which a roam met a rendezvous outage, which was
10 of 12 in 25,000 calls, and did not say so.

## Where a packet came from

| option | verdict |
| --- | --- |
| Decode datagrams with the peer's own readers | Not built. It shares the peer's logic, and breaks with each change to the wire |
| Ask whose datagram was being handled at the delivery | Not enough alone: easing, parity and a standby's audio all deliver later |
| Look for synthetic packets in the plain text, by wrapping the cipher suite | Built. It works on real UDP too, and needs no wire format |

A link is named by its key, so a relayed datagram is credited to its true sender. The simulator's cipher
hides nothing, so a relay seemed to read what it only carries. Each packet's head therefore counts the
seals around it.

Parity is the gap in this. A rebuilt packet was never seen whole, so the checker asks only that a large
datagram of unknown content came from the parent, and that the packet was not used in the very step in
which a stranger brought it.

## What an uplink can carry

We first charged a parent only for the pictures that it really sent, to trust no trace. That missed the
planted bug in 300 searched calls, `half-finished.toml` and a few calls of `phones.toml`. A parent that
rations its pictures never sends more than it can carry; its surplus children just see nothing. So a slot
whose video is not declared withheld now costs one picture. The bug then shows 19 times in `phones.toml`
at scale 0.003, and 4 times in 1,500 searched calls. Most calls hide it, as their roots have fibre.

## Excuses

The checker now follows who can know whose address. A roam or a restart makes an address unknown. A
link needs both ends to know each other's, or one to know that of a peer without a NAT, or both to reach
the rendezvous. Members that are linked for a second learn everything from each other. An orphan is
excused only while that cuts it off, and has 6 s from then. Each excuse is counted and printed.

## Rules that were wrong at first

| first rule | what the search showed |
| --- | --- |
| A host's events reach only those with a two-way path to it | In a one-way partition they do arrive. Three of the six failing calls that we traced |
| The 6 s without a host run on while a peer meets a host that has just lost its majority | Nobody can tell that host from one that loses it a moment later, and the same goes for word of a dead host from those who outlived it. They now run from its loss |
| Every floor is owed | A root without a host obeys a mute that was never committed, as it should. 4 calls in 6,000 |
| A parent is charged for every tile that it sends | Tiles take turns and no slot promises them, so two children seemed to take 26 Mbit/s. Only the floors' pictures count |
| Uploads come up only from children | They also go through a standby, to a root that holds a slot there. 4 calls in 10,000 |
| An uplink carries only its rate | A token bucket carries more for seconds, and nobody can tell until it is spent |
| A peer with an old disk goes on from its last index | A disk from before its first write is an empty one. 1 call in 100,000 |

One `two_hosts` was the link model's. A bucket that had been emptied under a cap went on paying at the
capped rate, so the link was dead for 4 s after the cap had ended.

## Histories

A new history may reuse indexes, terms and incarnations, so the checker keeps each apart. That alone
would let any loss pass as a new history. So a member may follow one only if it holds all that the
member has applied, and with no lost disk it must hold everything. The search no longer spares a lone
voter's disk.

## Three blind spots that a review found

**Audio from a stranger.** Parity under 256 bytes cannot be told from a heartbeat, so every small packet
passed as "perhaps rebuilt". Audio has no parity, and now must have been seen. Nor does a peer that once
held a slot pass for an uploader, if it had the packet from above before it sent it. The planted
`standby-audio-played-late` passed 300 searched calls before, and now fails 199 of them.

We had assumed that audio is always seen whole, and 4 calls in 2,000 were wrongly convicted. A split
message can be cut through a packet's head. Excusing audio after any large datagram would have
reopened the hole. But one piece always holds either the head's check or all that it is computed from,
so the wiretap names the packet from that.

**Hosts that give up at once.** Each restarted the 6 s. A second pair of clocks now runs until a host
lasts 1 s or an event is applied. It counts from the second brief host, as a host that is elected may
rightly hand over to the root. We did not time unanswered requests instead: a quiet call has none, and
heavy loss delays them rightly. With fbd13e6 undone, its story shows `orphaned` and `silent_failure`
after four such hosts. That is no planted bug, as no scenario can lose only ballots.

**A second floor.** It was excused by unknown addresses without a count, and in every run, where a first
floor is excused only in the search or while joining. Both now follow one rule, and are counted.

None of these rules fired, and no floor was excused, in 2,000 calls of seed 77123 and 8,000 of seed 90417.

| still open | why |
| --- | --- |
| A stranger's video that is used later, while the parent sends parity | Only the wire's format tells what a row of parity covers |
| Video under 256 bytes, in a call with none of 512 | Its parity is as small as control messages |
| An upload that is played later without an echo, or a speaker's own packets sent as a standby | An echo holds no packet, so the wiretap cannot see it |
| In a swarm, a former child on another machine passes for an uploader | What a peer opens is known only on its own machine |
| Hosts that each last over 1 s and acknowledge nothing | The checker goes by who could acknowledge, and does not time requests |
