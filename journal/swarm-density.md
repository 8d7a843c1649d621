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

The last profile was 47% our code, 34% the kernel and 15% OpenSSL. [swarm.md](../docs/swarm.md) has
the present figures, which differ by a third between machines of one kind.

Past its limit a thread does not slow gently. Peers read lag as loss and congestion, the wire ratio
goes from 1.11 to 1.3 or 1.4, and that is more work. This is why the report calls out lag at 20 ms.

Not tried: running each call on virtual time a little behind the real clock, which would have the
simulator's locality but hide the real delays that the swarm is for; and holding datagrams at the
sender to make longer trains, which no real peer can do.

## Between machines
On machines joined by a tunnel that runs on their own cores, the tunnel sets the limit. Our thread
got half a core whatever its load. At about 200 peers on two cores, lag p99 was 32 to 278 ms at normal
priority, 25 to 299 ms under `nice -n -20`, and 3 to 36 ms under `chrt -r 1`, side by side in one run.
