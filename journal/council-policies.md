# Members or servers as the council

## The problem

The log lived only on members' disks. A pair whose host died, or a call that lost three of five voters, never had a host
again, and next week's meeting waited for whoever had left last. Browser tabs all vanish at the end of every meeting.

No design acknowledges events with every server down, loses none, and lets anyone resume after everyone has vanished. A server
that hears nothing cannot tell closed tabs from members who carry on without it. So both seatings exist, and
[councils.md](../docs/councils.md) says when to use which.

## One mechanism

The keeper is a seat in the council, with a reserved member id. The log's council entries therefore are the policy, and no second
setting can disagree with them. `Leader`, `Replication`, `Follower`, admission and delivery are the same under both policies.
The commit rule takes the keeper's progress as it would a voter's. Only the election differs: members vote for a log that is as new
as theirs, while the keeper votes for anyone who is admitted and then hands over its own log.

| choice | why |
| --- | --- |
| A reopened call's history is the keeper seat's run id | A newcomer can then learn it from the log alone. The lineages of member councils live in folder headers, which a keeper does not have, and they are to be deleted |
| A reopening skips 1,000 to 2,000 terms | A keeper that forgot may have granted terms that nobody present knows. With unique terms, Raft's log matching finds members who hold lost events |
| A folder stores how far it knew the log to be committed | Otherwise a restarted member would let a forgetful keeper truncate acknowledged events |
| The creator writes a first entry before any server answers | The folder is then bound to the printed invite, and a restart still creates the call. The first host's term is 2 |
| A candidate counts members who say that they miss the host, not members that it hears | A member that is cut off would go on counting stale contacts, and unseat the host of the larger part |
| A peer that has not joined asks how long the host has been silent before it stands | A ballot reads the log during the probe, which a slow newcomer would do in vain |
| A deputy that cannot reach the keeper says so in its fitness byte | A byte of its own changed the timing of calls under `members` too |
| Under `members` the keeper is sent nothing | It would have no use until a keeper can be seated there, and members would have to sign its certificates |

## Measurements

These are from before `servers` became the default. [Later ones](servers-by-default.md) replace them.
All are from the simulator, one run of each, with the same seeds under both policies. The samples are small, so each p99 rests on two
or three calls. Times are p50 / p99 in ms.

| | `members` | `servers` | target |
| --- | --- | --- | --- |
| Members without a host 6 s after up to six of eight die, the host among them (195 calls) | 97% | 0 of 390 | 0 |
| The same after the largest region and one server of three fail (160 calls of `regional-outage`) | 1.4% | 0 of 410 | under 0.1% |
| The same 6 s after the host's death in `host-loss-wired` (200 calls, 10% loss) | 3.6% | 0.28% | |
| Time without a host there | 369 / 549 | **496 / 770** | 400 / 700 |
| An ordinary acknowledgement there (400 requests) | 137 / 256 | 139 / **344** | no slower |
| Audio gap at the host's death there | 91 / 178 | 88 / 164 | |
| The longest leave | 21 s | 3 s | 3 s |

The election misses its target. It takes about five round trips to the servers: one for the ballot, three in which they probe the
host, and one for the first write. Members need two, after a longer wait. The design assumed 40 ms to the servers, and the scenario's are
30 to 80 ms plus the access link. A shorter probe is the obvious lever, but it would unseat more healthy hosts on lossy links, and has not been tried.
The 0.28% has not been traced.

## What the search and other tests found

`lanternhall search --council servers` lost or misordered no event in about 7,500 calls, in which any number of members' disks and one server's may go bad.

| finding | outcome |
| --- | --- |
| After everyone had restarted, the new host waited 2 s for a root that nobody had. With a lone server's 4 s delay, that passed 6 s | A host before which nobody has joined takes the root at once |
| A member with an empty folder started from a meeting's snapshot, past its own join | It reads the whole log if the snapshot knows it |
| A newcomer was still sent the last meeting's chat | Three paths push entries unasked. The floor is now where they are packed |
| A host that heard the servers but no member stayed for over 6 s | It tells members after 2 s that it does not hear them |
| The same `start` command made a new call while the guests resumed the old one | A call that the servers keep is never over |
| A reopening uploaded only a snapshot of a long log | It reads the older entries from the disk first |
| `reopen` was granted in a healthy call | It first asks the keeper whether anything is lost |
| A guest whom nobody could reach hosted alone, and kept out a moderator who came back | A former member stands after 1.4 s without a host, and a moderator's part wins a tie |
| After an unexposed old disk, both branches used one term, so a member mixed them | A candidate skips up to 1,000 terms when the keeper has heard no host for long. Such a member now waits and says that nobody has its events, but is not told of the fork |
| A full keeper still had chat acknowledged | The host tells members, who refuse new lines. No test of the project's covers this yet |

In 3,000 fresh calls, before the last three changes, 7 still left a member without a host or media for just over 6 s, against about 1 under `members`. One of them is mended by the fourth
row. The others that were read are partitions whose parts all reach the servers, and second faults that strike restarted members before they have a
tree. Another 1,500 calls, after those changes, had 4.

## A voter that floods

Under `members`, the kick of one of three voters waits until a recruit has caught up, and the target's own flood kept a far recruit from ever doing so.
The host now takes no chat from a member whose kick waits. `KickedFlooder.*` fails without that.
