# A reopening gathers, and then appends

Release 0.5.0 reopened a call from one member's log. It lost what others in the room held, and set the server's log aside whenever that member's did not reach back to it. `models/reopening.pml` came first, and breaks with each of its five rules taken out.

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

## What cannot be had

- An absent member with later events looks like one without. So a reopening either waits for ever, or may use those indexes again under a new history.
- A disk that is rolled back in place looks like one that stopped earlier. Until a witness comes, it lets in whoever was kicked since.
- At an empty server, signatures cannot order two moderators' kicks of each other.

## What is left

A folder keeps only its newest snapshot. A reader from before a gap skips to the earliest that anyone had, which may be well past the gap. One of those 18 seeds, 56, still fails in this way. After a second loss, a folder that has skipped a gap offers only what follows its last one. The reopener's also offers what precedes its first.

The reopener is still trusted with the access list. A restored server could keep its own, and check each appended order's signature. But nobody has the orders in a gap, and snapshots keep no signatures, so a guest could then no longer carry a meeting on. It was designed, and not built. Nor are a branch's kicks given again when it is set aside.
