# Peers a core in the swarm

The aim was 500 peers a core on evening.toml, about 111,000 datagrams a second, so 9 us for each:
sealed, sent, received, opened, forwarded and checked. The simulator spends 1.2 us, so I expected
the kernel and the cipher to be the whole bill. They were half. The same core cost 8 us, because the
simulator keeps one call in the cache while a real-time thread visits every peer in turn.

| step | commit | measured, one thread |
| --- | --- | --- |
| Tasks in time order; one pass over the sockets after each 1 ms turn | 78e0f90 | 336 peers collapsed on a busy 32-core Xeon: no frame on time. A pass reads 256 sockets, so datagrams waited 11 s in the kernel. |
| Each peer's due tasks together; sockets read every 32 tasks; datagrams prefetched | 3224644 | The same 336 peers: 0.985 on time, lag p99 26 ms. A thread that falls behind now gets longer batches, and cheaper ones. |
| A vector for each turn instead of sorted lists (5% of the profile); frames padded to 16 bytes so that they form GSO trains | 60b7eda | Two-core EPYC machine: 337 peers at 0.9993, as simulated, lag p99 11 ms. 546 peers: 0.86. |
| Huge pages for the heap | not kept | 20% less CPU on the busy Xeon, and nothing on the EPYC: 0.857 against 0.863 at 546 peers. |
| Sleep through a 2 ms turn, rather than wake for each datagram | 68e53ef | No change over loopback, where a thread's own sends wake nobody. It is meant for small machines on a real network, and I did not measure it there by itself. |

## The second round
The profile was 43% our code, 37% the kernel and 15% OpenSSL, and flat: one cache miss after another.
Figures are the thread's busy share on a crowded 32-core EPYC, side by side within a row.

| step | measured | kept |
| --- | --- | --- |
| Huge pages again | 0.85 and 0.86, against 0.85 and 0.91 | no |
| The checker reads packets in batches | 3.8% of the profile to about 1.5%, and no change in the whole | yes |
| ipsec-mb for AES-GCM | 0.44 to 0.38 | yes |
| A peer lists its memory, which is fetched a task ahead | Nothing at first. GCC had deleted the loop, as it had the datagrams' all along: a function that only prefetches counts as having no effect. Then 0.43 to 0.38 | yes |
| Datagrams wait at the sender and leave in trains | 0.64 to 0.51; 1.9 million trips through the kernel to 0.87 million | yes |
| Sends of many sockets queued together; edge-triggered sockets | 0.51 and 0.49, against 0.50 and 0.51 | no |
| A shorter list, fetched into the second cache | 0.52 and 0.54, against the same | no |
| Wake-ups that find nothing due leave the peer alone | 0.52 and 0.56, against 0.54 twice | no |

I had ruled out waiting at the sender because no real peer can. But the wait is the modelled
network's, and a peer sees the same arrivals wherever it is spent. It does make the swarm no measure
of a real peer's kernel time. Between machines it is off, since that delay hides the real one.

Together they took 379 peers from 0.91 to 0.51 there, but raised the limit of an older EPYC by only
about a third: a thread at its limit already had long batches. [performance.md](../docs/performance.md) has the
present figures. Frames on time in those runs, in turn with fd3f8eb, which differs only in the speed-ups:

| peers | fd3f8eb | after |
| --- | --- | --- |
| 551 | 0.931-0.966 | 0.9941-0.9963 |
| 710 | 0.30-0.39 | 0.983-0.989 |
| 858 | 0.14-0.17 | 0.61-0.90 |

## All cores at once
Thirty-two threads hold far fewer peers each. On host-loss, 250 a thread gave a median gap of 950 ms
against the simulator's 332, with lag p99 of 49 ms. I suspected the queue for the 32 disk workers, but
writes took 2 ms at the median and about 15 at p99, and 512 workers gave 1,040 ms. With state in
memory it was 475 ms, and the threads were still behind.

half-finished at 140 a thread had 3,898 violations with no thread over 35% busy, and none at 40. Each
member writes each chat message. With state in memory there were still 488, and the machine used about
24 cores where the threads account for at most 15. So I suspect that the workers contend, perhaps
inside SQLite. That is not confirmed and not fixed, and slow writes by themselves would not mark a
run as behind.

## Overload
Past its limit a thread does not slow gently. Peers read lag as loss and congestion, the wire ratio
goes from 1.11 to 1.3 or 1.4, and that is more work. This is why the report calls out lag at 20 ms.

Not tried: running each call on virtual time a little behind the real clock, which would have the
simulator's locality but hide the real delays that the swarm is for.

## Between machines
On machines joined by a tunnel that runs on their own cores, the tunnel sets the limit. Our thread
got half a core whatever its load. At about 200 peers on two cores, lag p99 was 32 to 278 ms at normal
priority, 25 to 299 ms under `nice -n -20`, and 3 to 36 ms under `chrt -r 1`, side by side in one run.
