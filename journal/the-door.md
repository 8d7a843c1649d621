# The door

## The problem

Anyone with the invite walked in, and one kick voided the link that had been mailed to everybody. A public meeting needs a lobby and a lock.
Where a server runs the meeting, that is a list on the server. Here no server is in the call, a link to any member shows that member's address, the
rendezvous lists members to whoever has the invite, and the keeper lets any holder of the invite read the log and host.

## Where a stranger waits

| option | verdict |
| --- | --- |
| On a link to the host, as a stranger who is given nothing | The least code. But it learns the host's address, a hundred of them cost a tab a hundred connections, and each change of host moves them all |
| In a list at the keeper | It needs a new store, protocol and quota on three servers, and strangers could then write to their disks |
| Listed in the bare link's room at the rendezvous | Those who wait see each other, and every returning member who has no code. One who is admitted passes the members' cards on to the rest before its log says not to |
| Listed in a room of its own | Only a call's 16 oldest rooms hear of callers, so 16 early strangers would hide the members from everyone |
| **Not listed: it only looks, and knocks by letter** | Chosen. The servers already offer both, for members with replaced invites. It costs them no memory, and tabs need nothing new |

The first four were rejected by reading the code, and were not built. A server passes 100 letters a second for each call. A knock and its answer
are two, so a lobby of 100 that knocks every 3.5 s takes under 60. Members who hold the code need no letter.

The lobby is in the log, and not in the host's memory. So its order survives a change of host, any anchor can answer a knock from its own ledger,
and a moderator need not be the host. An empty lobby adds one byte to a snapshot.

## Two kinds of code

The keepers' design gave the invite's code only on admission. But 0.4.0 promised that the invite which follows a kick admits newcomers, and
such invites have been handed out. So a kick's code still admits, and the published link now leads to the lobby. A lobby or a lock that a
moderator orders makes a code that admits nobody and is never shown. A folder's invite is printed before its log is read, so that code
carries a mark in its first eight bytes, and no stored format had to change. A browser's link never has a code.

`models/door.pml` checks this departure, and opening the door again, against a host that dies at any step. Each of its six rules, taken out, breaks a promise.
It does not model letters or timing.

## Smaller choices

- A member's name is not refused until the join, or a stranger could ask who is inside. So an admission holds only for the name that the moderator saw. Two cannot wait under one name.
- A refusal holds for one run. If it held for the identity, a slip of the mouse would need an undo, and a pest has new identities anyway.
- The keeper is not told of an admission, only of the join. Otherwise someone whose admission had lapsed could read there while the ledger had it wait.
- A stand-in may admit. Otherwise a meeting without its chair could take no newcomer after any kick.
- Asking the keeper before taking any place would hide newcomers from each other in an empty call too. It would add two round trips to every join, so it is a stated limit instead.

## What went wrong

- Any ban used to make strangers suspect until they showed a code. With the door open again there is none to show, so only bans that the log lacks count now.
- Members' letters first failed to say that their senders were inside. Strangers said `waiting` on the keeper's word and were never listed. The search showed it in 54 of 600 calls.
- They also failed to say so after a whole call had restarted, since the servers kept the older sealed identities: 3 of 2,500 calls.
- Knocking at a random member, ever more slowly, kept a returning member out for 6 s while dead runs were still listed. One that has not been tried is now tried at once.
- A knock first went only with each reply of the rendezvous, every 3 s. Of 60 who were admitted together at 10% loss, the last was then in after 13 s in one run, and not within 15 s in
  another. Knocks now have their own retries. Of 30, the last is in after 3.7 s at the median of 20 seeds, and 13.4 s at worst; the 60 were not run again.
- One time served for doubting both a lagging member and the keeper. At 20 s, a stranger who was offered a link just before the door closed said `disconnected` for that long: 5 of 2,000 calls. There are now two.

With a chair in every call, 2,000 faulted calls then had no `outsider`, no `hands` and no lost event. Three had an `orphaned`: two with a full downlink, and one after a lone server's restart.

## Saying only what is known

- A visitor in a lobby of over 28 never said that nobody answered, because its knocks were too far apart to tell a blip from silence. Its 5 s now count from when its next knock is due. That alone made visitors in a lobby of 100 say `disconnected` after a blip of 2 s, since their quick retries used up the server's letters. A crowd's retries are now at least half of that extra time apart.
- A visitor who had gone was listed like any other for 28 s. Dropping it sooner would cost one in a tunnel its place. So the host logs that it is silent after 5 s, and that it is back when it knocks again.
- A visitor believed that its invite was replaced only if the keeper had accepted that invite before, since the keeper might only be behind. Under `members` it often had not asked yet. The keeper knows which of the two it is, and now says so.
