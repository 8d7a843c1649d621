# What a reopening counts

## The problem

A reopening struck a member off its list when that member answered. It also put whatever it had fetched straight into its own log. That [lost events](bugs/a-reopening-took-an-answer-for-the-events.md), [showed deleted chat](bugs/a-reopener-is-shown-deleted-chat.md) and let [a demoted moderator](bugs/a-demoted-moderator-reopens-the-call.md) go on.

The rule is now stated once, in `recovery/reopening.h`: the new history has every event that the keeper or any member on the list holds, unless a moderator has forced it.

## Where gathered entries wait

| option | verdict |
| --- | --- |
| In the reopener's log, as before, with a stricter test for striking off | Not built. A bridged gap cannot be filled later, and stored text cannot be taken back when a deletion arrives. |
| In the log, but kept off the disk and uncommitted | Not built. The store cannot hold a gap without committing what comes before it, and the entries after the gap decide who is on the list. |
| **In a draft in memory, with its own ledger** | Chosen. The backup, the members and the reopener's unconfirmed entries are all sources of it, so a moderator on an empty device needs no path of her own. |

The cost is that a reopener who restarts must gather again, also from those who came and left. Their folders still have the events.

## How it is checked

The model `reopening.pml` has holders who hand over a part or answer from another folder, and a demotion at any entry. The simulator's checker reports any unforced reopening that lacks an event which a known member holds, and no longer excuses a gap unless a reopening was forced. `search --losses` draws stalls, leaves, empty folders and demoted moderators.

## Which answer counts

A folder can speak only for what was done from it. So an answer counts if it comes from the run that last joined, or from a log that reaches that join.

The length of the log turned out not to be enough. An empty folder copies the log from any member who still lists it as present. Each folder already records the runs that have followed a host from it, so the holder now says if its last join was not one of theirs.

Nor is the last join in the log enough. A host that was cut off goes on writing joins that will never be committed. So the last committed join must be answered for as well.

A join that only the lost events held is unknown to everybody but its own folder. The server's note of [the last host](who-hosted-last.md) covers the likeliest such case: the draft must reach that host's term. What is left is a member with two devices who comes with the older one, after a meeting of which no other folder and no note tells.
