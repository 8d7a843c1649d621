# A kicked person could fetch members' addresses

**Found by** the project's own account of its security.

**How it showed.** A kick leaves the invite's secret alone. So its target could ask the rendezvous for the call, and got up to five addresses, and the cards that go with them.

**What failed.** The first attempt closed it only for a kick together with `replace_invite`, and argued that a kick alone could not: a friend with yesterday's invite must be told why it fails, it sends the
same bytes as the kicked person with a fresh identity, only a member can answer, and a datagram from a member shows its address. The last step was wrong. The rendezvous can carry the answer.

**Fix.** The rendezvous keeps a call in [rooms](strangers-crowd-the-rendezvous.md), and a room's key comes from the secret and the code. So members move at each kick. Between rooms it shows only a veil, which names an identity, and passes
letters. A member offers its address to an identity that its log knows, tells a kicked one so, and refuses a stranger (`core/link/letters.cpp`). Looking under replaced secrets uses the same letters, and so no longer
introduces a member to everyone who happens to be calling there.

Three things had to be right:

| danger | rule |
| --- | --- |
| The kicked person can read every veil, and could show a member's as its own | A veil is signed with a hash of its sender's token, which the server vouches for |
| A member that is behind would take the newest invite for an old one, and a refusal is final | It refuses only after it has applied all that was committed when it first saw the veil. A veil also proves its code, so it does not matter which room it was seen from |
| Offering to anyone while there is no host would give next week's first arrival away | A peer offers only to those whom its own log knows. Of two members, the one with the longer log knows the other |

**Rejected.** Changing the secret at each kick: former members must get in after any number of kicks, and members can look under only a few old secrets. Numbering the codes, so that the server shows older rooms to newer ones: anyone can claim a higher number.

**What cannot be closed.** The person keeps the addresses that it had as a member. A member that slept through the kick is in the old room until it learns of it. A peer with no host has to accept an offer from someone who joined after its log ends, which altered
software can pose as. And someone who had joined earlier with another folder has a second identity that was never kicked. It sends the same bytes as a friend who left early, who is promised a way back, and nothing in the call links the two. A second kick bans it.

**Test.** `AfterAKick.*`. The earlier identity is [a stated limit](../beyond-any-design.md).

**Cost.** A former member with an earlier code gets in about two round trips later. A stranger with one waits for its refusal until the call has a host. It needs a rendezvous of this release; an earlier one lists everybody as before.
