# A kicked person can fetch members' addresses

**Found by** the project's own account of its security. It is closed by `replace_invite`, and stays open after a kick alone.

**How it shows.** A kick leaves the invite's secret alone. So its target can ask the rendezvous for the call, and gets up to five addresses.

**The attempt.** What used to forbid changing the secret with each kick was that it locked out members who were away. That is
[mended](replaced-invite-locks-out-members.md), in a way that lists nobody under a replaced secret. So a kick and a replacement together now give the kicked person no address after 25 s,
and lock out no member: `ReplacedInvite.GivesAKickedPersonNoAddressThoughAMemberIsAway`.

**Why a kick alone cannot do the same.** A kick promises two things to holders of the earlier invite: a stranger is told why it is refused, and any former member gets in after any
number of kicks. Take a friend who was sent the invite yesterday, and the kicked person with a fresh identity. They hold the same secrets and send the same bytes. Only a member can answer the friend,
since the rendezvous holds nothing that it can read, and a datagram from a member shows its address. So either both learn an address, or neither is answered. The moderator chooses, by sending
`replace_invite` or not.

No change of secret takes back what the person had as a member, which is every member's address at that time. And after a replacement, altered software can still show a missing member's
card under the old secret, and draw a probe from an anchor.

**Another identity of the same person.** Someone who had joined earlier under another name, with another folder, has a second identity that was never kicked, and that is a former member. Nothing in the call
links the two. A second kick, by that name, bans it. After `replace_invite` it needs the new invite, if it left in good order.

**Test of what stays open.** `KnownIssue.AKickAloneGivesItsTargetNoAddress`.
