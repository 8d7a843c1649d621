# Meeting across a symmetric NAT

## The problem
Real calls often have no member with a public address. A member behind a symmetric NAT could then reach nobody, and a
founder behind one had no call at all. On `no-public-address.toml` audio on time was 0.78. A relay server is against the
brief.

## What a hunt costs
With K mappings on one side and M tries on the other, a hit needs K x M of about 64,512 on average. The limit is not time but
the NATs' tables, 2,000 mappings for 30 s, and it binds both sides: each try is a mapping too.

| option | verdict |
| --- | --- |
| Grow K and M together, and stop at the first hit | Cheapest: 225 each on average, and 545 at p99. Not built, since it needs over 500 sockets, and a process often has 1,024 in all |
| K = 256, and M up to 1,280 | Built. One pool of sockets serves every hunt, since each destination gets ports of its own |
| Tries at random | Finds ports that are handed out in sequence no sooner than any others |
| Tries in strides of 31, outward from the last known port | Built. As good for random ports, and it repeats none |

A founder and one guest, 100 seeds, 40 ms round trip, from the guest's start to the first message:

| | p50, ms | p95, ms | datagrams, both sides |
| --- | --- | --- | --- |
| The guest is symmetric | 560 | 1,640 | 471 |
| The founder is | 900 | 2,750 | 537 |
| One rendezvous, so neither knows its kind and both do both parts | 1,760 | 3,600 | 1,060 |
| Ports in sequence | 180 | 180 | 104 |

## Who agrees, and how
A hunt must not start at a dead member's address, and before first contact the only channel is the rendezvous, whose format is
shared with released peers. So consent is a field of the card, which already travels both ways: each side names the other. It
is state and not a request, so nothing needs repeating. A card that one hunt has rested on counts for no second, or a host's
death would spend 256 mappings just when the backup needs them.

The same field tells the planner which pairs have a direct path, so the tree needed no change. At first it said "named by both",
which was true seconds before the path existed. It now has a bit for "met".

A card names eight. At first those that were met kept their places, so a call let in eight phones and then no more: 8 of 16
with five homes, since newcomers are introduced only to anchors. Hunts now come first on the card, and where a full card leaves a
partner out, that partner's own card says that the two have met.

Tries are under no key. Sealed ones would have used up the link's datagram numbers, and read as 50% loss on a relayed stream
beside them.

## Results
`no-public-address.toml`, 210 calls, seed 502: audio on time 0.9999, `join_ms` p99 2,195, and no violation.

The first version gave 0.9988, and left 4 members disconnected. It asked members that could not hear it, since only anchors are
introduced, and waited 3 s before it counted a partner as lost. It now asks only those who answer or are listed.

Two peers behind plain Linux routers, with one rendezvous, stopped meeting by [taking turns](punching-plain-routers.md). Neither
knew its kind of NAT, so they hunted. Our guess is that a try which clashed with a recorded opener made the router move to another
port. Such a peer no longer hunts for a member whose router has refused it.

A search of 100,000 calls then failed about 100 for want of a path, of which 4 were left after three changes.

- A partner counted as lost after three unanswered probes, but every word from the rendezvous set that count back to three. After a
  change of address two members could stay apart for 15 to 39 s. Silence on the route now decides.
- Now and then two servers see the same random port. The peer then took itself for a cone every other reply, which
  ended each hunt. One disagreement now outweighs agreement for 25 s.
- The checker took a datagram that was still on its way from an old address for a path. It now needs both directions, and ignores
  the first second.

The test for the first of these found one more: each hunt went on with the last one's walk, and so began beyond a sequential NAT's new
ports, for ever. Each now starts again, one port further on.

## What the checker may assume
It took a symmetric NAT and a cone to have no path, and so accused 302 peers of saying `connected` without a host. Taking them
always to have one would demand luck of a hunt. They have a path while datagrams have really passed between them in the last
30 s. So a hunt that fails shows in `cut_off` and in audio on time, and is no violation.

## Making the anchors' mappings last
A phone with no path asked all three anchors at once, and each went on trying until the phone's card said that it had met another. The
phone's own mappings were mostly idle. These are of links alone on virtual time, with seeds that no test uses, and count waits of over 6 s:

| | before | 512 sockets for a first path, and a reserve of 576 | and one anchor at a time |
| --- | --- | --- | --- |
| Moves just after six joins, of 720, three servers | 61 | 39 | 8 |
| The same with one server | 117 | 60 | 10 |
| A home comes to two waiting phones, of 200 | 10 | 0 | 0 |
| To three | 146 | 26 | 26 |
| A pair with three servers: p50 / p95, ms | 580 / 1,940 | 440 / 1,080 | 440 / 1,080 |
| Eleven phones and one home: median until all are in | 62 s | 28 s | 28 s |

A peer of unknown kind that is in three hunts at once now opens no sockets for them, since it is most likely the home. That took the 26 to 4.
Preferring members that are not anchors for further paths changed nothing that 720 moves could show, and was left out. A second set of 400
meetings with two waiting phones had 5 slow ones, so that rate is about 1%, and not 0.

On 420 calls of `no-public-address.toml` (seeds 9001 to 9006), the mean p99 of the audio gap at a host's death was 213 ms before and 215 after. The
share of listeners who missed some sound then went from 1.1% to 2.0%. It was higher on five seeds of six, and one seed gives most of the
difference. That may be a real cost, and has not been traced.

The rest cannot reach zero. With K mappings and M tries a hunt misses with a chance of exp(-K M / 64,512), and the NAT's table bounds both. So
the waits are now among the README's limits. They could be made rarer still: a spent anchor could give way to another home, and a rendezvous
with a second port would tell every peer its kind of NAT. Eleven phones and one home still take over 75 s in 4 runs of 180 (3 of 60 before).

## Not tried
A symmetric member whose partner's router records strangers' packets, as plain Linux does. After a "port unreachable" its
openers stop two hops out, but no test covers that.
