# What we took from earlier designs

No one design covers a forwarding tree that must change shape under loss, with one parent at a
time, and with its root replaceable. Each of these solves a part. The sections named were read;
nothing here was measured on those systems.

## Babel: loop freedom
*Read: "Feasibility Conditions" and "Solving Starvation" in the authors' source of RFC 8966
(github.com/jech/babel-drafts).*

A router takes a neighbour only if the neighbour's (sequence number, metric) beats the best that the
router has ever announced. Only the source raises the sequence number. Since a stale report can
only understate a neighbour, the rule holds whatever is lost or late. The text also notes that
BGP's check of the path still lets brief loops form.

- **Taken:** the rule, as the label (term, beacon, hops). We put the term in front, because our source
  itself changes. Also its warning not to choose routes by sequence number: a label says whether a
  move is safe, never whether it is good.
- **Rejected:** a path check as the guard, since two crossed moves both pass on old paths. Also asking
  the source for a new number when starved, which costs a trip to the root and back. Our host
  ticks every 20 ms, on datagrams that flow anyway.
- **Added:** with so fast a tick, a deeper candidate is always slightly behind. So a moving child holds
  its label still until the candidate's passes it.

## mLDP make-before-break: the shape of a planned move
*Read: the Junos reference for `make-before-break (LDP)`, and Huawei's for `mldp make-before-break`
and its timers. Of RFC 6388 itself, only the abstract.*

A router builds the new branch, waits for an acknowledgement from upstream, then switches and takes
the old one down. Junos switches anyway if none comes in 30 s. Huawei's manual warns that the
acknowledgement can arrive while forwarding on the new path does not yet work, and has a delay
timer for that.

- **Taken:** build first, switch second, and release the old branch last.
- **Rejected:** switching on a timeout, which gives up a working parent for one that never answered; we
  abort. And a control message as the signal: our child swaps on the first datagram of the new feed,
  which proves the path that matters and needs no delay timer.

## MoFRR: a standby, and media as the heartbeat
*Read: RFC 7431, sections 2 to 5.*

A router joins two upstreams, forwards one and discards the other's copy. One of its failure
detectors relies on a known least packet rate, and reaches 50 ms only when packets are about 3 ms apart.

- **Taken:** a standby chosen ahead, on a path that shares as little as possible with the parent's, and
  silence on a feed with a guaranteed rate as the detector.
- **Rejected:** the standing second stream. It would halve the room on home uplinks, which is what
  limits our trees. Our standby carries no media, and a repair pays one round trip for that. Also
  its option of forwarding whichever copy comes first, which is two parents at once.

## QUIC connection migration: probes and late packets
*Read: RFC 9000, section 9.3.*

Only the highest-numbered packet that is not a probe moves a connection, and a path that fails
validation falls back to the last validated one.

- **Taken:** a probe activates nothing, and only the newest generation can move an edge, so reordering
  cannot take a child back.
- **Rejected:** moving first and validating afterwards; for live media that turns each bad move into a
  gap. And falling back to the old state as it was: our rollback is a new attempt under a new
  generation, with the loop check, because the old parent may since have moved below the child.

## Plumtree: repair through a spare link
*Read: the tree repair section of Leitão, Pereira and Rodrigues, "Epidemic Broadcast Trees".*

Spare links carry only announcements. When an announced message does not come in time, one message
both fetches it and makes the spare a tree link.

- **Taken:** repair in one message, which also says what the child is missing; and that a spare being
  ahead is what tells a dead parent from a quiet source.
- **Rejected:** grafting on one missing message after a timeout fixed at deployment, which at 20% loss
  would never let the tree rest. Also links that are added without the other end's consent, which
  rules out both a slot limit and a single parent.

## gossipsub: how to say no
*Read: "PRUNE Backoff and Peer Exchange" and "Heartbeat Maintenance" in the v1.1 specification
(github.com/libp2p/specs).*

A full peer turns others away with a time to wait and a list of peers to try.

- **Taken:** both, in every refusal for lack of room. The refuser names the wait, so the two ends agree.
- **Rejected:** accepting beyond the target and trimming at the next heartbeat. With 30 children asking
  at once, that overfills the uplink and hurts those already served. Also the one-minute wait and
  the scoring of peers: an orphan has seconds, and our members are trusted.

## Raft: the host's term, lease and transfer
*Read: "Leadership transfer extension", the section on pre-vote and the lease figure under "Using
clocks to reduce messaging" in Ongaro's dissertation, and its errata (github.com/ongardie/dissertation).*

- **Taken:** pre-vote, so that a peer back from a Wi-Fi stall cannot depose a healthy host. A transfer
  that catches the successor up before telling it to stand. A lease counted from when the heartbeat
  was sent and shortened for drift. From the errata, that changing one voter at a time is unsafe
  as published.
- **Rejected:** its advice to avoid clock leases unless performance needs them. We cannot ask a majority
  before each packet. We confine the risk instead: the lease decides only who may send media, and
  the order of events never depends on a clock.

## Chubby: fencing
*Read: the passages on sequencers, session leases and fail-over in Burrows, "The Chubby lock service
for loosely-coupled distributed systems".*

The receiver of a request checks the generation that it carries, and may do so against the newest
that it has seen. A client's copy of a lease is a cautious estimate of the master's. A new master
refuses an old epoch and says what the new one is.

- **Taken:** all three. The child fences on arrival, with no one to consult; its lease runs from its
  first ask, so it ends before the parent's; a refused ballot names the newest term. Chubby's state
  of doubt between a lapsed lease and a lost session is our `recovering`.
- **Rejected:** waiting as a stand-in for fencing, which Chubby itself calls imperfect, and its 45 s of
  grace. We own both ends of every link, so every datagram can carry its generation.
