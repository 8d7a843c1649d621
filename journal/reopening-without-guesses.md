# A reopening waits, and its authority is proved

This replaces the parts of [reopening](reopening.md) that say who reopens and when. Gathering is unchanged. [A later entry](whom-a-reopening-cannot-see.md) widens whom a reopening waits for, and has every one skip indexes.

## The problem

Release 0.5.1 listed seven ways in which a reopening lost events or gave the call to the wrong person. Reading them side by side showed two guesses behind all but one. The reopener guessed that nobody absent held later events, and an empty server guessed that whoever came first had the right to. Of the 45 bugs that this area had in that release, 23 were about who may reopen. Each fix had refined a guess: guests' warrants, a canvass that another member could finish, and three degrees of latitude at the server.

`models/reopening.pml` has the rules about waiting and indexes, and `models/authority.pml` those about the owner. Each breaks with any one of its rules taken out.

## Whom a reopening waits for

| option | verdict |
| --- | --- |
| Everyone who has ever been a member | Any of them could have held a later meeting, so this is the only list that is complete. But a weekly call has dozens of former members, so every reopening would be forced, and the list would be ignored. |
| Whoever is on the reopener's own roster | It waits for people whom a present member saw leave. |
| **Whoever is in the call at the end of the newest log that is present** | Chosen. If the last to leave is there, nobody is awaited. A host that was cut off may have logged drops that were never committed, so those members count as present. |

A random call then found a member who was there and could not answer: his kick waited, so nobody kept a link with him. Such a member is not awaited, if he was not the last host and the meeting heard the server until it failed. Otherwise the moderator must force it.

The model shows what this leaves: a whole later meeting, of which nobody present knows. Skipped indexes and kept branches are for that case.

A refusal that names the absent was the other design. A request that stays open is better, since the call then reopens by itself as the last of them arrives. A second, forced request joins the first, and both get the same answer.

## Reopening unasked

The rule is that the moderator heard the server until it failed. An empty server cannot say when it failed, only when it started, so the peer measures from the host's last confirmation to that start.

We first looked for a length that proves that nobody else used the call. There is none. A former member who has been waiting is elected about 0.2 s after the host stops answering probes. So any bound is a judgement, and only asking every time is exact. We took 15 s. It covers a scripted restore of three servers, which took 9 to 10 s, and it is half of the silence that ends a meeting. To lose an event within it, the meeting must be cut off, an outsider must come, write and leave, and the server must lose its disk, all in those 15 s. An outsider who stays answers the canvass, and is gathered from. Release 0.5.1 had no bound on this silence at all.

## Indexes

| option | verdict |
| --- | --- |
| Go on counting, and let the history's id tell events apart | That was 0.5.1. A program that keys by index alone overwrites an event. |
| Begin at the date times 1,000 | No two histories would collide, but indexes would have 13 digits, and a program that walks a `forgotten` range would hang. |
| Skip a fixed million | A moderator who takes the call back begins a few entries after the one that she replaces, and so uses his indexes again. |
| **Skip 1,000 for each term that the reopening skips** | Chosen. A reopening already skips 1,000 to 2,000 terms beyond the server's newest, so each lands at least a million beyond the last that the server knows. |

Only a reopening that was asked for skips. The skip is reported as `forgotten`, so that the promise that indexes rise by one, counting those, still holds. Entries that the reopener holds but never saw confirmed keep their indexes, since they may have been acknowledged with them.

## A tail of leaves

[The bug's note](bugs/lost-leave-is-told-as-a-fork.md) held that nothing may replace a committed entry. That is needed only for entries that the run has applied, and a restarted member applies none before it has compared its log. So it reads the server's log from before its last leaves, and drops them only once the entry before them is seen to be shared. Dropping first and comparing afterwards was simpler, but it takes the leaves out of a branch that turns out to be a true fork.

## The owner

| option | verdict |
| --- | --- |
| Make the invite's 64-bit call number a hash of the owner's key, and keep the invite's format | A guest could tell an empty server that the call is an old one, with no owner. Marking the number as new costs either its strength or a share of the old calls. The server would also learn the number, from which the beacon is made. |
| **Add the deed's hash to the invite, and mark the record's id** | Chosen. Invites grow by 8 bytes and become version 3. The record's id has 96 bits of hash and a mark of 32. |

The deed names the founder as well as the owner. So a call can be started for an owner whose private key never signs anything, and the owner's public key is in the log for later use.

The proof travels in the ballot, and not in the handshake, where only three promotions would fit. Eight fit in a ballot.

Seniority needs an order that an empty server can check. A promotion's nonce was already signed, so it now begins with the position that its author had applied, and no format changed. An author can backdate it, so a promotion ranks no higher than just below its signer.

Seniority alone would let any senior moderator who was rightly kicked take over a call that a junior had once reopened. So it decides only between two who have each kicked the other, and only if no receipt or backup orders the kicks. A moderator who is still listed needs only to know of the reopener's kick.

## Guests whom release 0.5.0 left out

That release's openings did not list former guests, so the server withholds their chat until a host recalls them. Such a guest who came first stored the lines blank, and was told that they were forgotten. It has nothing with which to prove its past to the server. So the server now says which text it withholds, and the guest takes no reading that lacks text which its own log shows it is owed. It waits for any member whose word reaches as far back.

## What it costs

- A meeting of guests no longer goes on by itself after a loss. Its sound and video do, and its events wait for a moderator.
- Under `members`, only a moderator who hosts fills an emptied server again.
- The owner's identity cannot be withdrawn. If its link leaks, the remedy is a new call.
