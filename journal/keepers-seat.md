# Seating the keeper among members

A host of one or two could not prove that its folder was the newest. The roll call, automatic histories, last words, the second copy and
marks each covered a hole in another. With the keeper as the council of a lone member, and as the third seat of a pair, all of them went.

## What differs from plain Raft, and why

The keeper's servers accept only writes that build on their log, which is what stops a guest from erasing its kick. Raft would have a new leader
overwrite a follower's tail. Letting the servers rewind was rejected, since changes to the access list would have to be undone too. Instead:

1. The keeper is sent an entry only when its storing would commit it. Every later host then has all that the keeper has.
2. A write may reach one server of three, and be found by a later quorum. So the keeper's vote counts only after an empty write has settled its base.
3. Going one seat at a time from the keeper to a pair passes through "host and keeper", where the host's crash would end the call. That would
   be at the start and end of every meeting. A joint council has no such moment.
4. Three members whose third is dead cannot seat a keeper that is down, so they pass through a council of two. At first that could not elect from
   folders, as the moment seemed too short to matter. The second seed of the random faults stuck there. It now elects with the dropped member and the keeper.

`models/seats.pml` has these rules, with three members and four elections, writes or faults. It leaves out reopening, snapshots and the importer.

## A folder's run must precede the votes

The election of a council of two was added to the model without another run of Spin, which then found this. A gets the votes of the keeper and the
third member in term 2. B wins term 3 with the keeper, acknowledges an entry, restarts with an old folder, and votes for A in term 2. A has every vote, and lacks the entry.

The new rule was the first suspect, but it only brought the trace within the scene's four steps. One more than a majority outweighs an old folder only if the
other voters answer for the time at which that folder's run began. So a folder counts only if its run began before every vote.

The model lacked that rule, and the code had half of it. A candidate counted only the folders that it had heard before it stood, which refuses Spin's own trace. But it stands
after the keeper's vote arrives, and that may be seconds late. `AnOldFolderAndALateVoteOfTheKeeperElectNobody` delays it by 1.5 s, and an ordinary pair
lost an acknowledged line and used its index again. A folder must now have been heard before the candidate sent the write that confirms the keeper's vote. One that comes later
costs another term. Taking out the election of two would have left the pair's loss, and a shorter wait for the keeper would only have made it rarer.

With the rule, the same scene holds in all of its 7.3 million states. It has one fault, so it cannot show the pair's trace, which needs two restarts at different times.

## What the random faults found

A member that joined while the keeper was down began at a snapshot beyond the keeper's log. As the host of a pair it could never bring the keeper up to
date. A host now reads the keeper's log for its ledger, and asks members for the entries between.
