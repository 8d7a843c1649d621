# The losses that were left

[Whom a reopening cannot see](whom-a-reopening-cannot-see.md) ended with a list of wrong answers that were still possible. This entry takes them in turn. Each fix has a story that failed before it.

## Waiting orders on different subjects

A kick closes an open door. If it waited through an outage, another moderator's later `door open` could be stored first, and the kick then undid it. We had blamed its author's death, but the story fails just as well with her alive: each kick needs a write of its own, so anything can overtake it. A limit on speech took away a floor that had been given after it in the same way.

| option | verdict |
| --- | --- |
| Count a kick as an order about the door too | Not built. It mends one pair of the many that bear on each other, such as a kick and a new invite, or a promotion and a mute of all. |
| **Store held orders in the order in which they came** | Chosen. Members already hand them on in that order, so it agrees with what each author knew. It replaced three rules about who may pass whom. |

The cost is that a mute's answer can wait behind another moderator's kick. The mute itself is obeyed meanwhile.

## A crashed host's last entries

Its folder looks the same whether or not it acknowledged them, unless it writes something between the server's answer and its own. So any exact cure puts one more sync on the path of every event.

| option | result |
| --- | --- |
| Write every entry only once it is committed | Built. It is exact, and adds a sync to each event in every call: 5 ms in the simulator, and more in a phone's storage. With three servers it guards against the loss of all three disks. |
| Move the entries in doubt behind the skipped indexes | Not built. An acknowledged line would then come twice, in the commonest case: a power cut to the host and the server together. |
| Drop them at every reopening | Built. It lost acknowledged lines that a reopener had read from a backup without yet knowing them to be committed. |
| Hold back only the host's own notifications until the sync | Not built. It costs the others nothing, but the host's application would see its state ahead of its events. |
| **The first with a lone server. With three, take an entry off the disk after 250 ms without an answer** | Chosen. |

What is left needs all three disks to be lost, a crash within 250 ms of an entry that never reached them, and a forced reopening.

The host's unconfirmed leaves had also been its only record of goodbyes in an outage. The next section replaces that.

The shift of 5 ms showed two old faults. A read of the keeper's log never ended while the host wrote a line each round trip, because the answer's small last datagram overtook its page. And a retry of 1.25 s followed by the wait of 4.5 s for absent members could pass 6 s.

## Goodbyes in an outage

If everyone leaves while the servers are down, only the last to leave knows it. Its folder now notes the position at which it had heard every goodbye, and it ends the orders if nobody has joined since. Anyone else sees what it would see if the meeting were going on out of reach, so the mutes stand, for six hours at most. We did not let later arrivals bring their goodbyes, since mutes would then end in the middle of a meeting.

## A visitor within the 10 s of an unasked reopening

[A later entry](who-hosted-last.md) replaces this section and the next.

The reopener cannot know of him, but he knows that a meeting has just fallen silent. So the wait is his: he joins and is heard at once, and his first line is answered when the 10 s are over, or when one of that meeting has seen him join. This holds only with a lone server. Three would have to lose their disks and be back within 10 s of the last word, with the visit in between. His join can still be lost, and he is then told of a fork.

## A meeting of strangers

This is left as it is. Nobody can name those to wait for, so the only wait would be for a second click, at every reopening of a call with an open door. The first click already says that the moderator goes on with what is here. The strangers' events keep their indexes, and are kept apart at their holders.

## Services

A service that hosted took any answer of the last 1.6 s for company. It now needs an answer to a message that it sent after the newcomer's first knock, which costs that join a round trip.

A service also kept the six hours from ever passing, even if it came for a minute an hour. A count at the host would begin again with each of its runs, so the server notes when the log last ended a meeting. It does not track whether one has begun since, because the host's ledger knows that. A stamp from an abandoned branch or a late copy can therefore only delay the end of the orders.

## An address behind a door that has just closed

In call 874 of seed 730102, a host who was alone closed the door, and was cut off just as the servers answered. Its withdrawal from the open room was lost, so the servers showed its address to a stranger.

| option | verdict |
| --- | --- |
| Let the keeper empty the room | Not built. The rendezvous and the keeper share no name for a call. |
| Show an address only after its owner has confirmed | Not built. It adds a round trip to every first join. |
| **Move to the new room as the closing is written** | Chosen. The move leaves together with the entry, so no cut can separate them. If the entry is never committed, the host moves back. |

Under the council `members`, a door can be closed while nobody reaches the servers. No order can reach them then. Refusing it would leave the door open as well, so that case stays among those that no program can avoid.

## Feeds that nobody attends

A mute switches a program's devices off, so that an unmute makes nothing live by surprise. A feed from ffmpeg has nobody to be surprised, and no program to switch it on again. With `--unattended`, its operator gives that answer in advance. The mute itself still silences it.

## What was left alone

- If both the server's date and the reopener's are far ahead, recent chat is not stored again. A real stop of that length looks the same, and a reopening must not give old chat a new period. Members keep their copies.
- A visitor whose name is taken learns so only at admission, though the chair sees it at once. An earlier answer would let anyone with the link find out who is inside.
