# A person in the ledger

The ledger kept everything by device, and an account was a string that was copied from one device to the next. Every field that was not copied, and every rule that asked only one device, was a bug. The fix had to protect calls that still have the rules of release 0.6.0, beside servers of that release.

## Where a person's state lives

| option | why not |
| --- | --- |
| A second table of persons, with the ban, role and mute | Under the earlier rules the devices must hold those all the same, so each would have two owners for as long as old logs are replayed. |
| Copy each order to every device | An unban needs a moderator's signature at the keeper for each identity, and an entry has room for about three. |
| **The latest device holds the state, and hands it to the next** | Chosen. `Person` is only a view of an account's devices. A ban stands on one device, and the others are barred, which needs no signature to undo. |

## Promoted devices

The keeper takes the role from an identity only for a signature that names it. One order could have carried a signature for each promoted device, but each takes 104 bytes, an entry with changes has 480, and release 0.6.0 would have ignored them. So the author signs an ordinary demotion for each, ahead of the kick. That needs no new format and works under both rules. A kick that was given by release 0.6.0 leaves the promotion at the keeper. Hosts refuse that device all the same, and giving the kick again removes it.

## Retired devices at the keeper

A retired device stays on the keeper's list as a former guest, or it could not read what it has missed in an empty call. A ban must then take up to 15 of them off the list, and an entry has room for five changes, of which a kick may need four.

- Keeping only two devices would have fitted, but a third is common.
- A wider entry would have been refused by a server that is not finalised.
- Carrying the surplus over to the next entry would have lost it with the host.

So the host logs one refusal for each device ahead of the kick. Release 0.6.0 applies those as it does any refusal.

## How long a run outlasts its grant

Demanding a live grant of every run that was dropped would throw out of a long meeting everyone whose Wi-Fi fails for 30 s, since grants last minutes. Allowing any return to the same meeting has no bound in a room that is always open. So a run may come back to its own meeting within ten minutes. That figure is a judgement, and was not measured.

## Judging a candidate first

Judging it only once it was elected would have cost no round trip, but the keeper counts a ballot as a host, so a refused run would still have kept others waiting. Reading the log twice, first without text, made two members with 900 kB to read on 2 Mbit/s lines miss a test's limit of 20 s. So a former member catches up once, before it stands, and keeps that in memory if its grant would be refused. It gives the read up if it finds a host.
