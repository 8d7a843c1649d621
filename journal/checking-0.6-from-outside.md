# Breaking the new rules for time, orders, meetings and reopening

The rules that replaced 0.5.1's guesses were each tried on real processes by a model that had written none of them. It read the code
behind each promise, and then told short stories, each with a control that leaves the trigger out. Every find below failed in each of
its two or three runs, and its control passed. Browsers and `--council members` were not tried, and three servers only for time.

## Mended

| story | cause |
| --- | --- |
| A damaged store, or an emptied server of three, gave a backup that could not be restored. A lone server's backup lacked its former key. | `backup` copied without checking. |
| Six ways in which an order that had waited through an outage undid a later one, or counted after its author's removal. | Nothing ordered one moderator's runs, or let an order lapse with its meeting. |
| A member crashes. The chair ends the meeting in an outage and everyone leaves, or a restore loses the `end`. The member restarts within 30 s, and a stranger reads the ended meeting. | A quick restart counted as having stayed. It now does so only for a member who was alone, at a server that has lost nothing. |

`RandomFaults.BreakNoPromiseWhileTheKeeperFailsToo` then found two more, at seeds 167 and 333 as clang draws them.

| story | cause |
| --- | --- |
| A member with an emptied folder stands for election, and gets its first events from a neighbour meanwhile. It is told that the next ones are `forgotten`, though the keeper has them. | Its read had begun from nothing, so the keeper sent a snapshot, which was taken as a sign that the keeper lacked the entries. It now reads again. |
| Under `members`, the only possible host joined after the keeper's log ends. No host is ever elected. | The keeper demanded that such a stranger's first item close the backlog, but a candidate can write only a claim until members have voted too. A claim may now go first. |

## Open at the time

[A later entry](whom-a-reopening-cannot-see.md) mends the first four.

| story | cause | likely fix |
| --- | --- | --- |
| The chair is alone, and is cut off for 4 s. Someone comes, has a line or a removal acknowledged, and leaves. The server loses its logs. Her peer reopens unasked, and an index names another event. | `Reopening` accepts 15 s of silence as having heard the server until it failed, and only a reopening that was asked for skips indexes. | Skip at every reopening. That does not bring the removal back. |
| The chair left last, and others met later without her. The server loses its logs. Her `reopen` waits for nobody, and drops their events. | It waits only for members who are present at the end of her own log, though any former member may have come back. | A reopener who was not there as the server failed should always have to force it. |
| After that, the owner comes with a removal that the reopening lost. She is told of a fork, and is not offered `reopen`. | `Desk` lets a call be taken back only from a reopener who was removed himself. | Let the owner take a call back, or store the signed removals of a later branch. |
| A sleeping member brings a vanished moderator's order after another moderator has ordered the opposite, within one meeting. | Orders lapse by their own author's later ones only. | Let an order lapse if the log has a later one on the same subject that it had not seen. |
| A guest is cut off for 15 s while the others chat and leave. A stranger then reads those lines from her. | She never left the roster, so she counts as having been there. | It is not clear that this is wrong. |

Of 24 recorded calls under random faults, 17 broke none of 0.5.0's promises. In one, a member did not hear another for 6.9 s, on a
machine that was fully loaded. In six, a request was stored ahead of an earlier order of its author. That order was always a waiting `end`,
`who_may_chat` or `replace_invite`, which 0.6 lets later requests pass: all six records hold once the judge allows that.

## What we had guessed wrongly

We expected the new rules to make the code smaller. Time and meetings did. Orders that any host can store, and the owner, added more
than those saved, and the new code for orders had six of the bugs above.
