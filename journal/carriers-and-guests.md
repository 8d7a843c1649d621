# Carriers, and the table of guests

## The problem
`link/` mixed transport, discovery and admission in 6,100 lines. Its listener had 19 methods, most of them questions to the log, and
punching and port hunts were woven into the code that chooses routes. A browser can do neither, and a ban could never be lifted.

## What went behind the carrier
The first plan put all of `paths` there. Reading it showed that three of its functions know of UDP. Keepalives, relays, round trips and
the change of route are needed by a page just as much, so they stayed, and only the choice of addresses, hop limits and hunts moved.

| option | verdict |
| --- | --- |
| Five methods on the driver, and made-up addresses | Enough for the first contact, but tickets cannot then travel through members, and a driver cannot leave a link relayed on purpose |
| An object for each link's connection | Hunts share one budget and one pool of sockets, so they would still need a list of all of them |
| One `Carrier` for the peer, given the links' parts | Built. It has three methods that must be written, and the rest have defaults |

A limit on direct links needs nothing more: `connect` gives no address, and the link goes through a member as it does between two
symmetric NATs. Such a member is still a contact. So `Transport::contacts` goes on meaning everyone in reach, and the two places that
meant direct links ask for `neighbours`. `AnotherCarrier.*` runs 16 members that have one connection each.

## The table
An interface that membership implements would have been the same questions in another place, so the table is a value. The risk is a stale
one. It is filled again when anything that it rests on has changed, and that is checked at each kick, knock and snapshot as well as after
each input, because a kick must take effect before anything after it is sent. Trust has two columns, since the links can hear of a ban before
the log does. After the moves, 300 calls of the search and 14 of `no-public-address.toml` gave the same reports as before.

## Lifting a ban
A member whose log is behind holds a lifted ban as committed. It would pass it on, and its notice would end the program of a person who is back.

| option | verdict |
| --- | --- |
| Ignore rumours of any member whose ban has ended once | The old rule. A second kick would then not travel ahead of the log |
| Compare the rumour's age with the time of lifting | Each hop rounds the age down, so a false rumour could go round for ever |
| Name the join that the kick ended | Built. The ledger has that position already, and the target knows its own |

One gap is left. A person whose ban was lifted, and who meets such a member before rejoining, is told that they were kicked, and must join again.
