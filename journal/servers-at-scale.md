# The servers at scale

The goals were 400,000 live calls and a million stored ones on three servers, 30,000 joins a second at one, and no harm from overload, a death or a restart. One thread
had been full at 25,000 live calls, and had collapsed at 14,000 joins a second.

## The roofline

On a busy virtual EPYC core, with libsodium and ipsec-mb:

| step | cost |
| --- | --- |
| To check a signature; to agree a key | 74 µs; 39 µs |
| To expand an AES key; to seal 250 bytes; to hash 100 | 0.14, 0.07 and 0.36 µs |
| To send and receive one datagram, in warm batches of 32 on loopback | 4 µs |
| A sync | 1.3 to 1.7 ms of waiting |

So a handshake costs at least 113 µs, and a request 4. A live call used to bring each server up to 1.8 requests a second for the keeper, and 0.45 for the rendezvous. At 400,000 calls
that is 900,000, or 3.6 cores at best. Syncs do not matter as long as all writes share them. A restart costs a handshake for each connection, which was 2 million.

Under the real load a request costs about 12 µs, of which the kernel has 58%. Its caches are cold, and each datagram has another address. The table of connections is the largest part
of ours, at 6%. What is left to gain is therefore in fewer datagrams, and not in faster code.

## Choices

**Shards, each a whole `keeper::Server`.** The other design keeps one thread for the logic and gives the others the sockets and ciphers. It was not built: at 5 µs of our own for a request, that thread is full
at 200,000 a second. There are always 16 shards, so that servers with different numbers of cores can follow each other, and a store never needs dividing again.

**One file and one committing thread.** Sixteen files would mean sixteen times the syncs, and backups that are no one moment. The shards share what they learn of the disk's age, or a receipt would expose
an old disk for only a sixteenth of its calls. They share each address's rations too.

**The rendezvous's shards have locks.** A call changes its id, and so its shard, with its invite. That, and a full server's search for a spare room, take all sixteen.

**The kernel sorts.** A filter of 17 instructions gives each thread two sockets, so no datagram crosses threads, and a flood of newcomers overflows only their own queue.

**A thread is behind when a queue has not been empty for 50 ms.** It then drops whatever needs a signature checked. Judging by a datagram's age would shed everything on a machine that stalls.
With 20 ms, a mere burst of 128 new calls was shed about once for each handshake.

**A thread naps between turns.** We had guessed that ciphers would be the cost. In the first profile, 42% of a server and 39% of the load went to waking threads. Turns are now 1 ms apart.

**Members ask less.** Two of a call's four deputies stay connected, and ping three servers every 12 s. By arithmetic,
that takes 1.8 requests a second to 1.2, and five connections to three.

**A Hello says whether it can wait.** A member with a quorum calls a silent server every 2 to 6 s, and the server welcomes 4,000 of those a second for each thread.

## Runs

Each is one run of `make bench-servers`, on a quiet virtual machine of 32 EPYC cores that also ran the load. Calls have two deputies, write every 10 s, and lose 1% of the keeper's datagrams each way.
Times are medians and p99s in ms. The first two rows have no added round trip, and the others 40 ms. No server shed a write in any.

| servers, threads | live calls | joins offered a second | a write waits | a join takes | joins over 2 s | cores of a server; of the load | MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1, 4 | 40,000 | 30,000 | 4; 20 | 4; 6 | 0 | 3.2; 3.0 | 329 |
| 1, 2 | 20,000 | 120,000 | 3; 19 | 461; 1,613 | 75% | 2.4; 8.4 | 190 |
| 1, 16 | 400,000 | 30,000 | 143; 570 | 310; 1,874 | 32% | 15.9; 15.5 | 2,913 |
| 3, 8 | 200,000, of a million stored | 5,000 | 655; 2,411 | | all | 5.7; 14.6 | 2,415 |
| 3, 8 | 100,000 | 5,000 | 48; 67 | 87; 126 | 0 | 4.6; 10.8 | 837 |
| with one dead | | | 49; 134 | 92; 735 | 0 | 5.3; 14.6 | |
| as it returns | | | 58; 611 | 104; 1,538 | 0.6% | 4.2; 12.3 | |

In the third and fourth rows the machine had no idle core, so they show its limit and not the servers'. The longest write there waited 18 s, and the fourth run was stopped before it had read anything back.
**Three servers have not been run with 400,000 calls.** [Later runs](servers-across-machines.md) gave each a machine. The returning server answered after 5 s, and had 99% of its members after 29.

The last run counted 29 of 642,081 entries as lost. The load could take a ballot that was refused late for a finished read, and 29 is about the log of one of the busiest calls. On overloaded servers
that fault gave false counts in three runs of five, each from a refused reader, and six runs after it was mended lost nothing. The load now describes each call that lacks entries.

Three small runs of release 0.5.0 later looked for that fault directly, with a load that counted what the unmended one would have, and then read again. Each had 1,500 calls on three cores, 1% loss, and a server that
died and returned. In two, the servers also stalled in turn during the reading. None of 123,193 entries was lost. Two ballots were refused late, but both readers already had their whole log, so the false count itself did not recur.

It did once hosts died more often. Twelve runs of 0.5.0 had 400 calls and 60 deaths of hosts a second. One server was killed as the reading began, and the other two stalled for 0.1 to 0.5 s at a time. Four ballots were refused late, and the unmended load would have counted 34 of 118,588 entries as lost: the whole logs of three calls, with 4, 10 and 20. The same readers then stood again, and got every one of them from the same servers. So the load's fault gives counts of just this kind. The first run's disks are gone, and its 29 cannot be read again. Two runs of the whole bench with 16,000 calls lost none of 134,176, and had no late refusal.

## What failed

The first load collapsed before the servers did, three times. On bare loopback a client repeats a request after 15 ms, so a process that fell behind repeated requests whose answers it had yet to read, until its one
socket overflowed. Runs of 150,000 and 400,000 calls on three servers never finished opening. The load now has a round trip of 40 ms, and takes answers and timers in their order.

The changes were not timed one by one.
