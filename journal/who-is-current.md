# Who is current

A member who has slept or been cut off may have missed a deletion, a kick, a closed door or the end of its meeting. It used to act as if it had not, because `caught_up_` never falls. But a call must go on
while its servers are down, and then nobody has a host's word. So "wait for a host" cannot be the rule.

## Decision

`Freshness` owns the question. It took over the host's word from `GuestList`, and the time of waking from `Reentry`.

- **Doubt** begins after 5 s asleep, or 5 s with no host and nobody heard. A fresh word of a host ends it. So does 1.5 s in company, if the keeper is silent or has nothing new. If the keeper has more, or the
  meeting may have ended, it lasts up to 5 s, and for as long as a keeper that answers has no host. A member in doubt sends no media of its own and hands on no chat.
- **Chat** goes only to a run whose join the sender has applied (`TextGate`). That needs no clock: every deletion from before that run lies before its join. There are three exceptions. A leader has the whole log.
  Voters under `members` need their logs before there can be a host. And a restarted member gets the log after it has itself asked the keeper in vain.
- **A place at the rendezvous** is taken only by a peer that knows the door, or has had 1.5 s of answers from a server with no word from a keeper. Until then it is only introduced to those who are listed.

## What cannot hold

- Two who are cut off from everyone see the same whether or not one of them has been kicked. `StaleMembers.TwoWhoAreCutOffCannotTellAKickFromAnOutage` plays both stories.
- A server sees the same whether an offline member's door is open or was closed under `members`. Its listing lasts 25 s in both.
- A restarted member who reaches no keeper, and members who missed a deletion while cut off together, see the same as in a plain outage. They hand it that chat.

## Tried

| Option | Result |
| --- | --- |
| No chat without a host's fresh word | Not built. A member who restarts in an outage could not catch up, and so would hear nothing. |
| The keeper reports how far chat has expired | Not built. A position can be of an abandoned branch, and a member who blanked by it would lose fresh chat. |
| Members blank expired lines by their own clocks | Not built, for the same reason. They withhold them instead, and the asker goes to the keeper. |
| Trusting `in_touch()` at one instant | Dropped before it was measured. It stays true after a sleep until a request has gone unanswered for 1 s. |
| Silencing members while a kick waits through a split | The kicked guest still got 3 to 25 packets, in 5 of 6 seeds. The office's tree took the outsider in before anyone had applied the end. Members now serve nobody from outside their own meeting while they shun. |
| No chat from a sleeper until a host works | A test from outside found that after a nap in an outage, a guest got no order that lay behind a missed line. It now holds only for a run that has yet to join, or [while a moderator is unheard](bugs/napper-hands-on-deleted-chat.md). |
| Hiding every newcomer until the keeper answers | It changed the timing of ordinary joins. One who finds someone listed in its own room now need not wait. |

## Failing closed

A member who had heard nobody went on to hand out chat once every moderator on its roster had shown a log no longer than its own. A sleeper also waited for moderators who had left. That list took two fixes, and still leaked when a moderator came, deleted and went while the member was alone.

It is now one flag. A member is out of touch from the moment that its doubt begins until a host works, or the keeper says that it lacks nothing. Meanwhile it hands on no stored text, and takes no place at the rendezvous unless a keeper answers.

| Option | Result |
| --- | --- |
| Withhold text whenever no host has been heard for 5 s | Not built. It would also cover members who were cut off together, but in any plain outage a restarted member who had missed one line would hear nothing. |
| Count only a keeper with the call's key as an answer | Nine stories of reopening failed. After a server has lost its key, the restarted members all hid, and could not find each other. A keeper with another key now counts. |
| Refuse or delay `door` until the servers have it | Not built. The door would stay open meanwhile, so the stranger would get the address and come in too. |
| Let the server confirm each listing with its member before it shows it | Not built. It is the only complete cure for a host that is cut off as it closes the door, and it would add a round trip to every join. |
| Clear the old room when an anchor moves out of it | Kept. It covers the member who is offline as the door closes. |

The cost is that a pair, one of whom missed a stored line during a blip just before an outage, share no more chat until it ends. A mute behind that line is still obeyed.
