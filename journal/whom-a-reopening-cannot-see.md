# Events and orders that a member cannot see

[The check from outside](checking-0.6-from-outside.md) left five wrong answers open. They have one cause: a member took "I know of nothing later" for "there is nothing later". Each story below failed before its fix.

## Whom a reopening waits for

A moderator who had left last waited for nobody, so a later meeting's lines and kicks were lost without `force`. And a meeting that had been cut off for up to 15 s reopened unasked over a visitor's kick.

| option | verdict |
| --- | --- |
| Always demand `force` from a reopener who did not see the server fail | Not built. It is exact, but if every member has come there is nobody to name and nothing to wait for. `force` would then be a second click that means nothing, and people would learn to give it unread. |
| **Wait for every former member who could have come back** | Chosen. With all of them there, no force is needed. A weekly call will nearly always be forced, which is the truth about what its moderator knows. |
| Let no outsider be elected for 15 s after a host falls silent | Not built. It would make the unasked reopening exact, but a guest who comes just after a lone chair's crash would wait 15 s. |
| Delete the unasked reopening | Not built. A running meeting would stop for a click even after a restore of two seconds. |
| **Bound the unasked one by the time that a guest needs to stand in, and wait for absent moderators** | Chosen. Within 10 s only an appointed moderator can have given an order, and all of those answer. The 15 s had been a judgement, and it let a stand-in's kick through. |

What is left is a meeting that only strangers held, and a visitor's line within those 10 s. Both are kept by their holders, and neither shares an index with a new event.

The cost showed at once: about twenty stories had reopened a call alone and unforced. They now say whom the reopening must wait for, and only then force it.

## Indexes

Every reopening now skips. The story for that still failed, with index 6 where over 1,000 was expected. The chair had written her line while she was cut off, so it lay unconfirmed at the end of her log, ahead of the skip. Such entries keep their indexes because they may have been acknowledged with them. But a host that is still running knows that it acknowledged none, so they are now dropped, and their authors offer them again.

After a crash nobody knows. To move those entries would change an acknowledged index, and to keep them may give one index two events in two histories. They are kept.

## The owner

The server needed no change, since it already lets any listed moderator begin a history. Only the owner's peer had to wait where it used to stop. It does so only for a kick that the other branch lacks, or she would be asked to destroy weeks of meetings for one lost line. She declines by leaving.

Writing that story showed that a take-back replaced other people's acknowledged lines with no `force`. So did a reopening over a rolled-back disk, even when their holder was present and answered. Whoever holds another branch is now among those that a reopening waits for.

## An order that comes late

| option | verdict |
| --- | --- |
| Any order is refused if the log has an opposite one that its author had not applied | Not built. One program's `mute` is acknowledged some milliseconds before another has applied it, so a script's prompt `unmute` would fail. |
| Only an order that has waited is refused so | Not enough. Two moderators who answer each other in one outage have applied the same log, and the later order would be refused. |
| Compare how many waiting orders each author had seen | Not built. Two vanished moderators' long exchange would outrank one later order. |
| **An order names the waiting one that it answers** | Chosen. Whichever of the two is stored first, the later one stands. |

It is a verdict and no lapse, since the author may have offered the order already, and must not say that it is refused before the log does. A snapshot has about 30 bytes more for each subject of an order.

## Chat that was deleted out of hearing

Two members who are cut off together see what they would see in an outage. [An earlier entry](who-is-current.md) therefore let them hand chat on. They now do so only while they have heard every moderator throughout, since nobody else can delete.

That broke a promise at first: a member who had missed a line, and restarted in an outage with the chair gone, had no sound. Re-entry needed the whole log, though chat has no bearing on it. A witness now names the last entry that is not chat.

## Left as they are

- **Addresses after the door has closed.** The servers get the same datagrams whether or not it has. The only cure is that no server ever shows an address, at a round trip more for every join. It is one more order that cannot reach those who are cut off.
- **The age of a line that is stored again.** An empty server has no proven time, so "no date counts" and "a reopening makes no line younger" cannot both hold. Without dates, one lost disk would bring all expired chat back. With them, it takes a lost disk and two wrong clocks to leave fresh chat out, and members keep it.
- **A visitor whose name a member has.** To tell him at once would let anyone find out who is inside, and the lobby is promised to give away no name. The chair is told at once.
