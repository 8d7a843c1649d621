# Orders that bind, and bans that end

[A muted guest could stand in, free itself and ban another for good](bugs/muted-guest-frees-itself.md). We had let the muted stand in so that somebody could always unmute them.
That made a mute last only until its author left. Now a call of muted guests simply has no stand-in until someone else comes.

## Changing a verdict without changing the past
A moderator may no longer lift a mute that another put on it. Stored logs hold such unmutes as events, and must replay with the same indexes.

| option | verdict |
| --- | --- |
| The host keeps such an unmute out of the log | Requests are numbered, so one that is left out holds up all later ones |
| An entry that raises the version of the rules | One more entry in every log, and a moment in which the old rules hold |
| A mark on the unmute | Its author is the one who gains by leaving the mark out |
| **A mark on the mute** | Chosen. Only marked mutes bind, and no stored log has one |

The same mark ends a stand-in's rights at the mute's own position, so there is no second in which a muted guest can still kick.
A moderator that has muted itself may undo that. Otherwise a call's only moderator could be silenced for good by one slip.

## A mute switches devices off
A program that meant to switch off at a mute was heard if the unmute came first. Its peer used to hold media until 300 ms after the program had read the event, but a pipe shows only that a line was read, and not that it was acted on. Any such time is a guess. The session now switches the devices off itself, as the page did, and the hold is gone. The price is that an unmute alone no longer brings a program back. Sparing programs that had never used `devices` was considered, but a program's first use of it may be the very reaction that comes too late.

## Unban
It is a signed order that applications see no event for, as with `promote`, so programs that know only the released kinds go on working.
A stand-in may not give it: a kicked person could come back under a new identity, stand in, and free the old one.
Its target returns as a guest, because its name may have passed on and a kicked moderator should need a new promotion.

The entry itself was the small part. Everything else had taken a ban to be final:

| who | what it would have done | the rule now |
| --- | --- | --- |
| The target, replaying its own folder | Stopped at its old kick | Only a kick after this run's join stops it |
| A member that missed the unban | Told the target that it is kicked, which ends its program | It tells a new run only once its log is newer than that run's first call |
| The same member | Spread the ban again | A ban names the join that it ended, and a later join outdates it |
| A newcomer, replaying the kick | Cut its link to the target, who may be the only one with the rest of the log | A host of a later term is not banned |

The price of the second rule is that a kicked person who calls while there is no host is told so only once there is one. It gets nothing meanwhile.

A member whose log ends between the kick and the unban [needs the moderator's signature](bugs/unbanned-guest-is-kept-out-by-those-who-missed-it.md) to make a link.
To trust the banned identity's own word that it was unbanned would be no ban.
