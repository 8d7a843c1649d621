# The keeper's servers and client

The log lived only on members' disks, so a meeting waited for whoever had left last, and a call of
browser tabs could not outlive them. The plan was to let the rendezvous servers hold one seat that
never leads. It came with three Spin models, which left out cursors, receipts and snapshots.
[docs/keeper.md](../docs/keeper.md) says what was built. This is why, and where it departs from that plan.

The design was argued on paper and built first, and the models of cursors and receipts were written
afterwards. They changed no code. In CI the model of cursors lets hosts stand only after the faults of its two
largest scenes. Without that cut it also holds, in 34.6 million states and three minutes.

## One chain for everything

A snapshot takes up to 60 kB, and so does the access list that a reopening must bring. Neither fits a datagram.

| option | verdict |
| --- | --- |
| Entries by log position, and a second protocol for blobs | Blobs would need their own retransmission, quota, copying between servers and atomicity |
| **Everything is an item in one hashed chain, numbered apart from the log** | Chosen. A reader that needs no snapshot still downloads its parts, which is the price |

A snapshot is sent one part at a time, and only when all else is stored. So a line waits behind at most
one datagram: in the test, two lines take under 112 ms at a 40 ms round trip while 30 kB goes up.

An opening first wrote its items straight onto the log. A host that died half way would have left a
newer chain that lacked what the keeper had held. So items go to a draft, which becomes the log with its
last item. Copies between servers use the same drafts.

## Items carry the writer's reign

Raft ranks a log by its last entry's term, and so may not count an old entry as committed. Here a server
takes nothing until it holds the certificate's base, so it can stamp each item with the reign that wrote
it, as Zab does. Anything that two servers hold under that stamp is committed.

A lagging server gets the base from its partners, never from the host. A host with altered software could
feed it false entries under old terms, which would then outrank the true ones in an election. The cost is that
a call waits if two servers cannot reach each other while the third is down.

## Which terms a server takes from the others

The plan had each server copy what it lacks from the others' journals. For votes, both plain readings are wrong.

| option | what goes wrong |
| --- | --- |
| Take up every term at once | A server that cannot hear the host votes for anyone. Its term then reaches the other two, which turn the healthy host away. That can repeat every 400 ms |
| Take up terms only while catching up | B reads A's vote and moves its cursor on, is backed up, gives the second vote, and is put back. Its cursor is past A's vote, so it votes again: two hosts in one term. Spin finds this in 19 steps |
| **Note the term on disk, and take it up at the next start** | Chosen |

## Smaller departures

| the plan | what was built | why |
| --- | --- | --- |
| Votes are signed | They carry a keyed hash | Only servers check them, and all three share a secret. The price is that members cannot check a certificate |
| A ballot cannot skip terms | It may skip 65,536 | A lagging server would refuse an honest candidate. The rule only has to keep terms from being used up |
| A change without a moderator's signature is refused | It is stored and ignored | Members judge orders by their own ledger. If the two ever disagreed, a refusal would stop the call's log for good |
| Only a moderator replaces the link | A host may set the code, and only a moderator the secret | The host makes the code after a kick. It can list any key anyway |
| A restarted server answers for each record once it has asked about it | It answers for none until it has caught up on all | The other two serve meanwhile. The largest replacement that was tested holds 201 calls |
| A peer vouches for any disk that it has not seen further on | Never for an empty one | A partner that has itself just been replaced has seen nothing |
| Journals are daily files | One file | Nothing expires yet |
| `restore` starts the server | `--restore` marks the folder and exits | A flag that is left in a service file would unseat every call at each restart |

## What receipts cannot do

A lost receipt stays beyond the journal for ever, so its holder could unseat every call after each restart.
Runs are therefore numbered by the wall clock, and never below the disk's last. A receipt from before the run in
which the server last forgot tells it nothing new.

The first model of receipts broke its own promise that a kicked member keeps no record against the receipt
for its kick. An old disk that nobody has exposed has forgotten the kick. The kicked member hosts there,
earns a newer receipt than the kick's, and reopens with that. Dropping "newer" would let any old ban undo a
live history, so the rule stays, and the model names the assumption.

Vouching has the like hole, which the plan knew of. The random test keeps out of it: a disk that is put
back by less than its partners have seen is started with both of them in reach.

## A reopening that is given up

Reigns are ordered by history first, so a vote to reopen fences the old history for good. We tried on paper to
fence only its term until the opening is stored. But an opening that reached one server late would then outrank
what the other two had acknowledged since. Ordering by era and term would end this, and was not tried. For now
such a record says that it must be reopened, and a host ignores a single server that is lost in this way. At
first it stood again every 400 ms, for ever.

## What the tests found

Of 40 plain tests, all passed at once, which proved little. Seed 24 of the random test never ended. A first
entry that was too long to share a datagram with the certificate counted as unsent, so every reply set
off another datagram, and the network's repeats made that grow without bound.

The fuzzer found a second storm after some 70,000 runs. Two servers that disagreed about a run each answered a
request with a greeting, and a greeting with a request. A greeting now sets nothing off.

When a lone server was grown to three by the manual, every call stopped, since its invite named one
server. Our test of that had given the client all three addresses. A server's greeting to a client now lists them.

Following the manual found three more. A backup from before a new invite shut out even the moderator, whose secret it
did not know, so a client now names its earlier secrets too. After three servers became one, clients still counted
the dead two. And a server that has just started says that it has heard no host for a day, which can end a meeting.

We left that last one. We tried noting in each head whether it was hosted, and counting silence from the server's
start. But then a restart revived a meeting that had ended, and a newcomer was shown its chat, which is worse. A time
in the head would settle both, but heads are saved once a minute and a meeting ends after 30 s, so every live call
would cost several more writes a minute.

Eight rules were then taken out of the code in turn. The tests missed three: taking up terms while catching
up, renewing the challenge after a partner's restart, and letting a base replace a higher log. Each now has a test.

A client that nobody needed dropped its connections at once. A host that had resigned could then not
consent, and its successor waited out the whole probe.

## Figures

On virtual time, with a 40 ms round trip, syncs of 1 to 8 ms and 400 trials each:

| | one server | three |
| --- | --- | --- |
| From a ballot to the successor's first stored entry, at 10% loss each way: median, p99 | 216, 322 ms | 216, 291 ms |
| Healthy hosts that one ballot unseats, at 20% loss each way | 1 | 0 |

On real sockets and a real disk, by `make bench-keeper`: one server, 10,000 live calls, entries of 150 bytes, full syncs,
ext4 on a virtual disk, loopback. It was the development build (`-O1`), one run of 10 s each, on three cores of a machine
that was busy with other work. A newcomer read every call back afterwards, and nothing was lost.

| writes a second | wait until stored: median, p99, longest | share of a core | memory |
| --- | --- | --- | --- |
| 1,010 | 1.0, 5.0, 16.6 ms | 50% | 65 MiB |
| 4,002 | 0.8, 4.4, 31.1 ms | 80% | 65 MiB |

It opened about 2,600 calls a second. An earlier run, while the machine's load was over 70, had a median of 87 ms.
Three servers on the same three cores, with 2,000 calls and 1,011 writes a second, waited 2.3, 14.7 and 24.3 ms, and each took
22% of a core.

We had guessed that writes would be the cost, and that 40,000 calls would take a twentieth of a core, as SQLite alone does.
But the two rows imply about 40% for the heartbeats, which come once a second from each host and each earn a whole
report with a receipt. So one thread would be full at some 25,000 live calls. Cheaper heartbeats, and records spread
over threads, are the next things to try.
