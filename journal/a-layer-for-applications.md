# A layer that other applications can build on

Tried as an application's developer would, 0.5.1 was one finished page. Nothing worked from another origin, no name could be verified, a promoted guest could ban the creator, and two identities could vote under one name.

## The SDK

| option | verdict |
| --- | --- |
| A second, simpler client beside the page's | The page's handling of devices took several releases to get right: a mute releases them, an unmute makes nothing live, and the room is told before the first keyframe. A second client would relearn each. |
| **Move that handling into the SDK, and let the page import nothing else** | Chosen. An ESLint rule keeps it so. |
| A new format for the SDK's events | The tab already reported the program's JSON lines for its tests, and those are documented and released. The SDK passes them on. |
| Load the SDK from the server, across origins | Browsers start a Worker only from the page's own origin. A blob that imports the real script gets round that, but bundlers recognise only the literal `new Worker(new URL(...))`. So an application serves the package itself. |

The first test of joining twice in one page hung, because sound and picture had been a singleton that a page closed for good. A single-page application would have met that at its second meeting.

## Who checks a grant

The keeper decides who may read and host, and cannot read entries. A grant's signature covers its whole text, so the keeper cannot check one without learning the account and the name.

| option | verdict |
| --- | --- |
| Show the keeper each grant | The operator would learn who attends, and a grant does not fit beside the credentials in a handshake. |
| A second token with no name, for the keeper | Every backend would sign twice, and the keeper would parse JSON from strangers. |
| A key that every member holds, promoted when the call is created | Any guest's altered software could then erase chat and lift bans. |
| **The keeper knows nothing of grants** | Chosen. The ledger checks them, so every member does. |

Two things follow. A moderator by grant cannot give the orders that the keeper takes only from a moderator on its list. That suits a role which is meant to expire, since a promotion at the keeper never does. And a holder of the link with no grant can be elected in an empty call. Members send such a host no request, so it can stall the call but reads no chat. Closing that needs the second token.

A ban has to reach every device of the account, or an earlier device would go on reading the log from the keeper. Banning them all would put an unbounded list of changes in one entry. Instead an account has one identity: a join from a new device has the ledger and the keeper forget the last one, by a change that already existed.

A kick used to make a lobby of an open door, since its target could return as a stranger. Where grants are demanded it cannot, and the lobby would have stopped every later user of the link that the backend had stored. So there a kick makes no new code.

Expiry is not judged by the host's clock, since a host that is hours ahead, as with a wrong time zone, would refuse everyone. The keeper already told a host how far its clock was behind, and now says how far it is ahead too. A demotion is dated in the same way, or a slow host would leave earlier grants in force.

## The owner's orders

| option | verdict |
| --- | --- |
| Hand a signed order to the servers, for the host to fetch | It needs a mailbox at the keeper, a way to wake an empty call, and a second path for answers. |
| **Join for a moment as a service, with an empty folder** | Chosen. It is the path of a moderator's link, so elections, retries and fates are the tested ones. It costs a join, and one call takes one such order at a time. |

The price of an empty folder showed in a test: the owner can reopen a call after a restore, but not one whose only server has lost everything, since a reopener needs a log from somewhere.

## Votes

Posts could not carry votes: they are deleted with the chat, withheld from latecomers, and acknowledged whether or not they count. So the ledger counts, and a refusal tells the voter.

| how an omission shows | verdict |
| --- | --- |
| The closing order signs the count | A ballot can be stored between the chair's view and her order. Either it is acknowledged and not counted, or the closing must be retried. |
| A further entry in which a moderator certifies the count | It needs a moderator who outlives the closing, and says no more than a moderator's signature on the export. |
| **Each ballot signs the chain of those that its voter had seen, and a moderator signs the export** | Chosen. Not even the chair can drop a ballot that anyone voted after. The last ones are covered by the fingerprint that every member is shown. |

The electorate is fixed as the vote opens. Otherwise, without grants, anyone could leave and vote again as a new identity.

## Messages that are not stored

They go along the tree, and each hop repeats them until its neighbour confirms or they expire. So a handoff needs no rule of its own: a new neighbour is simply one that has not confirmed. A private message takes the same way, sealed, although that sends it to everyone. Tabs have no direct link to most members, and the rate of 2 kB a second bounds the cost. Holding back a message until its author's earlier ones came would delay captions behind a loss, so the overtaken one is dropped instead.

## Services

A service that left with the last person would have ended the meeting by the existing rules, but an archiver should be there next week. So the last person's going ends the meeting, and the service comes back as any member of a lapsed meeting does.
 A member that only relays is a service too, and leaves then.

## Languages

| option | verdict |
| --- | --- |
| Keys such as `chat.unsent` | The sources would no longer say what the user reads, and the room's sentences, which C++ makes, would all need keys and values on the way to the page. |
| **The English phrase is the key** | Chosen. The room and the SDK stay as they are, and the page looks their finished sentences up. A test finds phrases that a catalogue lacks, and those that no source has any more. |

There are no plural forms. The translations say "waiting: 3" where a count would change the words.

## Recordings that seek

The page indexes the browser's WebM itself, in about 120 lines, since the result can be made of slices of the stored parts. An hour is 570 MB, which a muxer would have to write out again.
