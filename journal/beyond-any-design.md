# Two faults that no design can mend

Each was a known issue with an expected failure. In each, some peer must act differently in two runs that look the same to it. They are now stated limits.

## An order does not reach those who are cut off
Fay and gus are cut off together, and gus talks. In one run a moderator mutes gus meanwhile, and in the other nobody does.
No datagram crosses the split, so fay and gus have the same inputs in both runs, and do the same in both. Either fay hears gus after the mute, or she does not hear him without one.

| way out | what it gives up |
| --- | --- |
| Media stops wherever no host is heard, and an order is acknowledged only once that lease has run out | Media in every split and every slow election. We [had that lease](host-lease.md), and gave it up for this reason |
| An order is acknowledged only once every member has it | Orders, whenever anyone's lid is shut. And fay would still hear gus |

A server that both sides reach could carry the order, but then they are not cut off. What can be promised is that such members say `disconnected`, and obey as soon as they are back.
`MediaOrders.AMuteBindsThoseWhoWereCutOffFromItOnceTheyAreBack` checks that.

## A kick does not find a person's earlier identity
Sam joins and leaves. A new identity joins and is kicked. Sam's identity comes back with its old invite.
If the two were different people, Sam must get in: former members are promised that. If they were one person, Sam should stay out. The datagrams can be the same in both runs.

| way out | what it gives up |
| --- | --- |
| Every former guest needs the new invite after a kick | One nuisance locks out every regular who missed that meeting. A moderator who wants this has `replace_invite` |
| Only those who came and went before the target arrived | The same for a friend who looked in early, and a person who keeps both identities running escapes it |
| Match public addresses | Locks out housemates and a carrier's other customers, puts addresses in the log, and a phone escapes by leaving its Wi-Fi |

Only the moderator can know, and a kick works on someone who has left. `Kick.BansOneIdentityAndASecondBansAnEarlierOneWithoutItsReturning` checks both halves.
