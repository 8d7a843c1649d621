# A reopening gathers, and then appends

Release 0.5.0 reopened a call from one member's log. It lost what others in the room held, and set the server's log aside whenever that member's did not reach back to it. `models/reopening.pml` came first. It and `models/taking_back.pml` break with each of their rules taken out.

## Whose log

The reopener asks everyone that it hears what they hold. The log with the greatest term and position has every acknowledged event that any of them holds, as in Raft. Tags show which of the others are part of it.

| option | verdict |
| --- | --- |
| Let waiting members apply what they know to be committed, and catch up as usual | It needs no new message, and was the first plan. The model loses a line that a host acknowledged just before a power cut, since its folder does not yet call that committed. |
| Hand the reopening to whoever has the newest log | That is often a guest, whom a restored server will not let reopen. |
| Fetch entries whether or not they are committed | Chosen. It takes three messages, and two more purposes of a fetch. |

Entries from before the reopener's own log stay in memory, and go only to the keeper. So a latecomer neither shows nor stores earlier meetings. Members give those only to the last host, or to a moderator while there is no host. They give no deleted text.

## Gaps

A newcomer's log begins at its first meeting, so those present may hold stretches that do not touch. The keeper's chain could not hold a gap. The choice was between the newest stretch, with its bans, and a backup with a year of minutes. An opening may now contain a gap, followed by entries and a snapshot. A reader applies what comes before it, is told what it skips, and goes on.

We guessed that gaps would be rare. In `RandomWeeks` they are common, and many hold no event at all. Of its first 300 seeds, 18 failed: members took seconds for each gap, never left a keeper with an old key, or no longer offered what they held before a gap.

## Who tries

A host used to stay in office until every run on its roster had answered, and then stood once. It now steps down at once. Whoever hosted the last term tries each second, in any of its runs. It goes ahead when every member answers, by identity, and one of them has been in the meeting without a break.

## How far a reopener is trusted

| option | verdict |
| --- | --- |
| The server keeps its list, and checks each appended entry's order | Nobody has the orders in a gap. |
| The server merges the reopener's list into its own | Stored openings would replay differently, and the ledger and the list could part. |
| Snapshots keep the signed orders, and the server checks a guest's list against them as it is written | Chosen. The same orders prove a promotion to a member who missed it. |

## Winning a call back

We first only kept members from stopping at the keeper's verdict. With the kicked person still hosting, they then stopped at his first heartbeat, took his word that the chair was banned, and counted the chair's knock as her consent. Each of those needed the same rule: a member's own log outranks whoever it has kicked, until the keeper's log is seen to go on from it.

## What cannot be had

In each pair, every program that is there has the same disk and gets the same messages, but only one answer is right. `TwinStories.*` play most of them, and at the keeper compare every byte.

| one story | the other | so |
| --- | --- | --- |
| Bo writes a last line and never returns. The only server loses its disk. | The same without the line. | A reopening either waits for ever, or uses that index again under a new history. Only a second disk helps, and three servers are that. |
| The server stops on Monday, and starts on Friday. Cy comes first. | Its machine is copied on Monday, Cy is kicked on Tuesday, and the copy starts on Friday. | Cy must be let in, and gets the next index, until a witness comes. |
| The only voter of 0.4.0 moves her folder to a new laptop, and upgrades. | She copies it, writes more on the old laptop, and upgrades the copy. | No server held that release's log, so the copy must resume. A moderator's true folder can `reopen` in its place. |
| Ada kicks Bo, and the server loses all. | Bo kicks Ada, who signs a kick of him afterwards. | Signatures cannot order the two. Receipts can. |
| A guest hosted last, and the server is empty. It shows a list with moderator Ada. | It has made up that key and its orders. | A record's id does not name its founder, so the server cannot check the list. |
| The server is down for a minute, and comes back empty. | The meeting is offline for that minute, another is held, and the server is emptied. | The first must reopen unasked, and so the second does. |
| An opening of 0.5.0 left a former guest out, who is the first to return. | It is a newcomer. | It gets no earlier text. |
| Under `members`, Ada leaves while the server is down. The last two then leave. | They write one more line first. | Ada and the server must wait for one of them, or reopen. |

## What is left

A member stops as forked, and sets its kick aside at its next start, if a moderator has taken part in the other branch, or the kicked person has not. A branch's kicks are not given again when it is set aside.
