# Three servers serve only on proof

Release 0.6.0 let an empty or restored server answer once it had caught up with both partners, as long as one of the three had its original disk. That is right for one lost disk. After two, or during growth, it served a log that lacked
confirmed events, with no reopening. A backup that was put into a rebuilt group did the same.

## The rule

An event is on two disks, so a disk that is not sound needs both partners to have been sound while it copied them. The exception is a partner that holds everything by itself: a lone server that grows, a restored one, or the first of
three empty ones. `models/keeper_disks.pml` has the rules, in 4.4 million states.

## Options

| question | option | result |
| --- | --- | --- |
| How to tell a rebuilt group from the old one | A random lineage in each store | Not built. A rollback to 0.6.0 drops it, and no backup of 0.6.0 has one, so the very backups at stake would be of unknown lineage. A foreign backup would also have to wait for `--restore`, which stops the new group's calls. |
| | A new era for each group | Chosen. Every release stores and obeys eras. The backup's calls must be reopened, and newer calls go on. It rests on dates only for availability: a backup whose era is the higher one waits. |
| How to tell growth from two lost disks | An identity for each store, and proof that a place has never had another | Not built. It needs a new field in `Follow`, and a server that became sound without having met the third's first store vouches wrongly. |
| | The lone server says that it holds all | Chosen. `began_alone` and `is_restored` were already on the wire. Partners pledge to it until it stops saying so. |
| `--restore` beside two sound partners | Only catch up | Not built. Partners that were rolled back unnoticed seem sound, and `--restore` is the operator's only way to say that they are not. A backup needs no `--restore` there, and nothing advises one any more. |
| Stale cursors | Ignore a cursor into another store | Not enough, since a server that caught up from its own backup keeps its store. It is also too much, since such a cursor is what exposes a machine that was left. `Meta::lost_through` stays. |

No message changed, and the only new stored field is the lease below.

## What the model and the tests found

- A restored server whose word was outlived by a second restore still vouched in the later era. So did the servers that had taken its word. A first repair marked only those servers, and the model broke it with an old disk that brought the
  later era back. Now every disk that learns of a later era must become sound again.
- Two partners could go on without a restored server in the moment before it heard them serve. It then vouched for their replacements. Hence the pledge.
- A server that had caught up with an empty stand-in counted that for the original disk, once the operator put it back. The stand-in's rows also made the original look old.
- One story is left out of the model, because nothing can tell it from growth: a disk that held all is taken out, both other disks are lost after the group has gone on without it, and it comes back unmarked.

## A pledge is now a lease

A moved server's old machine could attest to a partner whose disk had been set back to before the move. [The two stories](groups.md) looked the same because a move could be quicker than a reboot. Now the move waits for the pledge to end.

| option | result |
| --- | --- |
| Never attest by a pledge | Safe, but every reboot beside a dead server is an outage. |
| A lease of ten minutes, which a move waits out | Chosen. It rests on the boot clock of the old machine, so a virtual machine that is frozen with its clock defeats it. |

## What availability pays

| story | before | now |
| --- | --- | --- |
| Two disks lost or on backups | Served at once, perhaps wrongly | `--restore`, and every call is reopened |
| The first server is lost during growth, when only one partner has finished copying | Served, rightly | The same wait |
| A disk is lost after a restore, before the third server has been back | Served, rightly | The same wait |
| One server is dead, and a second takes over nine minutes to reboot, or both others reboot at once | Served | Waits for the third, or an empty machine in its place |
| A server moves after it vanished while another was down | At once | Up to eleven minutes |

A new or growing group reports that it serves a few round trips later. Servers of 0.6.0 in a group that is being upgraded still judge their own disks by the old rule.

## The random tests

`RandomOperator.*` plays growth, replacements, backups of any age, moves and restores on three shards that share what a real server's do. It fails at once if one sound partner is enough, or if a new group has no era.
Fresh seeds found two waits that the operator could not end. A shard that had not stored the first server's first start would not found the group in that start's era. And a backup from the middle of growth took itself for a foreign store after a partner was restored.
