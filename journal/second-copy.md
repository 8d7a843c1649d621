# What one disk may acknowledge

## The problem
Going from two seats to one is the only change of council that commits on a single disk. The other
disk still says "two", and the two may resume from it after the host's disk is lost. Two special
cases put that moment off until someone knocked or 30 s had passed, and closed nothing.

Stories showed `acked_lost` in four ways: after the 30 s, while a newcomer had no copy yet, with an
old disk in place of an empty one, and one that we had not expected. A companion that leaves in good
order, or is kicked, stops before it has written the loss of its seat. So its disk forks the call too.

## The options
| option | verdict |
| --- | --- |
| Never go on alone | Safe. But one crash of the first guest would shut everyone else out for good |
| Keep the dead seat, and swap it for a newcomer's in one step | Needs no second commit position. But a host that restarts meanwhile could never be elected again, and the newcomer's join would have to be judged on entries that cannot commit |
| Let the old council expire with time | A restarted peer has no clock that it can trust, and newcomers would wait out the same time |
| Commit alone, but tell nobody until a second disk has caught up | Kept |

## The rule
From the entry that leaves it alone, the host's commit position is its own business. Its ledger runs
on, so it can admit and seat a newcomer. Members are sent the log only up to that entry, and the
host's application hears nothing. The wait ends when a council of two commits, or when a parting
companion has stored the loss of its seat.

The position is an optional last field of the state folder's header, written in the same step as the
entry. Folders without it read as before, and no message changed.

One trap: a kick of the silent companion bans the only member who could end the wait. Kicks therefore
stay out of the log meanwhile.

## What cannot be closed
Take a call of A and B, where A's disk is later set back to when both were there.

1. Both lose power, and come back. Nothing happened in between.
2. B fails. A goes on with C, and they acknowledge chat on two disks. Then A and C fail, and A and B
   come back.

A and B have the same disks and hear the same in both. Either they resume in both, and the second
loses chat, or a call of two never outlives a restart of its host, or A never goes on without B. The
same argument holds for a disk set back to when its owner was alone. There we keep the call usable:
any member with a newer log that answers stops the resumption, and what does resume is
[a new history](histories.md).

A host that restarts while it waits takes a term that only its disk knows of. If that disk is then
lost, the number is used again. No event is lost by that.

## The empty disk: a choice reversed
An empty disk can be told from a good one. We first resumed from it all the same, because refusing
ends every call of two whose host loses its folder, and leaves the old disk as it is. Then the search
(seed 7303, call 215170) played the second past with an empty disk, and lost acknowledged chat. A fault
may cost time, never a right answer, and a case that cannot be closed is no reason to leave open one
that can. So two now refuse a host's disk that is empty or visibly behind.

| question | answer |
| --- | --- |
| Who could have gone on alone? | Only the leader of the log's last term. A later leader changes no seat until the other has stored an entry of its term |
| How does a restarted peer know that it was that leader? | From one more optional field of the header. A folder without it counts as the companion's, which errs toward refusing |
| Why not refuse any host whose log is the shorter? | A host sends entries while it writes them, so an intact disk is often behind after a power cut |
| Does the newcomer's return end the wait? | Only if it had become the host, or its council had grown. Otherwise it is one more companion that the host may have replaced |

The wait for a second disk is still needed, for an old disk that nobody can tell from a good one. The
model has scenes for both kinds of loss.

## The search
`spare_lone_voter` no longer spares a host whose companion has just failed, and the model now lets a
council shrink to one while a disk can be lost. The search still spares a host that is alone by right
or has restarted alone, and a disk that would go back to a time alone.

Our first narrowing failed in 4 of 40,000 calls of two or three, all with no violation and no host.
In each, a companion had stored the loss of its seat for a kick, and the host's disk went before the
kick was applied. That host was alone by right, and the excuse now says so.

A further 500,000 such calls found a real bug four times. A parting companion was given one second
to store the loss of its seat, which a stall could use up. The kick then banned it, and was never
acknowledged. The host now gives up only on one that says it is unfit, and has answered for that time.

The ordinary search, seed 36, then ran 40,000 calls with no violation of promise 2, and all converged.
