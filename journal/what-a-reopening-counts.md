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

At first the draft stayed in memory until the end, and [that lost a line](bugs/a-second-moderator-drops-what-was-handed-over.md). It is now written as soon as that is safe. A reopener who restarts before then must gather again, also from those who came and left, and is told their names.

## How it is checked

The model `reopening.pml` has holders who hand over a part or answer from another folder, and a demotion at any entry. The simulator's checker reports any unforced reopening that lacks an event which a known member holds, and no longer excuses a gap unless a reopening was forced. `search --losses` draws stalls, leaves, empty folders and demoted moderators.

## What a reopening still gets wrong

| case | why it stays |
| --- | --- |
| A meeting of strangers is left out, once the server's machine has forgotten its host. | The reopener and the server get the same bytes whether or not it took place. Its members are told of the fork, and their events are set aside for them to save. |
| Recent chat is not stored again if the server's date and the reopener's are both far ahead. | A real stop of that length looks the same, and that chat must then not be stored. Storing it, withheld, until the operator states the time would keep expired text on the disk after every late reopening, and needs a new command. We did not build that. |
| In a call from before 0.6, a kicked moderator who is first at a new key keeps the call by kicking the other. | Nothing that is left ranks the two, so only a person could decide. That too needs a new command. |
| With three servers, the entries of a crashed host's last 250 ms keep their indexes in a forced reopening. | [The exact cure](write-only-committed-entries.patch) is three lines, and its story passes. It adds a sync to every event and join. That shift of 5 ms made nine stories of the tree, the media and the chat fail, which we have not yet traced, so it is not in. |

## Which answer counts

A folder can speak only for what was done from it. So an answer counts if it comes from the run that last joined, or from a log that reaches that join.

The length of the log turned out not to be enough. An empty folder copies the log from any member who still lists it as present. Each folder already records the runs that have followed a host from it, so the holder now says if its last join was not one of theirs.

Nor is the last join in the log enough. A host that was cut off goes on writing joins that will never be committed. So the last committed join must be answered for as well.

A join that only the lost events held is unknown to everybody but its own folder. The server's note of [the last host](who-hosted-last.md) covers the likeliest such case: the draft must reach that host's term. What is left is a member with two devices who comes with the older one, after a meeting of which no other folder and no note tells.
