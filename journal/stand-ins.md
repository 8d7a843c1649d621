# Stand-ins, and orders that follow a name

At fedd233 the last moderator got a successor for good. An organiser whose laptop slept for 40 s came back to a guest who
could remove it. A guest could also escape a kick by leaving first, and a mute by coming back with a fresh folder.
All three were seen on real processes, and are mended in 85a93e5.

## What a stand-in may do
Lapsing on the organiser's return is not enough, because three orders outlast the stand-in.

| order | how it would shut the organiser out |
| --- | --- |
| Promote | The stand-in promotes itself or a friend, who then kicks |
| Replace the invite | Whoever is away for over five minutes no longer finds the call |
| Kick or mute a moderator | Directly, now that orders reach those who are gone |

So a stand-in has none of them. The price is that a call whose moderators never return never gets a full one.

## Who stands in
The member that has been there longest is often a recorder. Nothing told one from a person.

| option | verdict |
| --- | --- |
| An option that marks listeners | The default stays wrong |
| Microphone and camera both off | Describes many people, and no recorder that leaves the defaults alone |
| Has it sent anything, and has it any input? On its card | Built. A card changes at a member's first word, which costs a probe to every member. It also tipped a test of a shared uplink from over 0.95 of frames on time to 0.89 |
| The same, in its replies to the host | Kept. One byte and no datagram. A new host waits up to 1 s for the replies before it chooses |

A better candidate does not unseat a stand-in, or the guest who is being a nuisance would take the chair by speaking.
The exceptions are a stand-in that only listens and one that is away. A muted guest ranked above a recorder, since otherwise nobody could ever unmute it. [That was a mistake](undoing-orders.md).

## Stored logs
A kick of someone who had left was refused, and must stay refused on replay, or later events would be renumbered. So new
orders end in one more byte, and only those reach the absent. The old succession entry keeps its meaning and is no longer
made. A snapshot cannot tell an old successor from a promoted member, so both stay moderators.

A muted name could be kept for its holder, as an absent member's is. That would refuse an honest guest who has lost its
folder, so the newcomer is let in and inherits the mute. Whether two names look alike depends on the Unicode release, so the host
decides, and marks the join with the same byte.
