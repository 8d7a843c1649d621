# The simulator: one call at a time, with every byte

## The problem

`host-loss.toml` is 40,000 calls and 600,000 peers for 52 s of virtual time, and it had to run in 10
minutes on 32 cores: 0.48 CPU-seconds a call. It had to run the production core, and give one result
on any number of threads.

## What we chose

**A call is the unit of work.** Calls share nothing, so a thread plays one from its first join to its
end, adds its integer counts to the total, and frees it. There is no global clock and no lock on the
packet path. Determinism comes free, since sums commute, and so does replaying one call out of
40,000. Memory follows the threads and not the fleet. The price is that calls cannot meet: each has
its own three rendezvous servers, and their load is a sum and not a queue. The rendezvous has its own
benchmark for that.

**Every draw has its own seed**, derived from (scenario seed, group, index, purpose, seat). A change
to the protocol then leaves the members, links and victims' ranks as they were, so two commits are
compared on the same fleet. It also lets each machine of a swarm run a copy of the same director.

**A timing wheel** of 4,096 slots of 64 µs holds what is due within 262 ms, and a tree holds the rest.
We did not build a heap to compare with.

**Payload bytes stay in.** We were free to leave them out. But parity is computed over them, and
`wrong_media` compares them, so a simulator without them would run another media layer.

## Measured

`lanternhall sim scenarios/host-loss.toml --seed 77 --threads 4` at ce1b6fc, with link-time
optimisation, on a shared 32-core Xeon under a load of about 50, so all of these are noisy:

| calls | datagrams | CPU s | CPU s a call | ns a datagram | peak MB |
| --- | --- | --- | --- | --- | --- |
| 40 | 8.5 M | 9.0 | 0.23 | 1,062 | 92 |
| 80 | 16.6 M | 17.8 | 0.22 | 1,071 | 117 |
| 160 | 33.0 M | 38.2 | 0.24 | 1,159 | 126 |
| 320 | 66.3 M | 81.0 | 0.25 | 1,222 | 126 |

The very first run was already at 0.20 s a call. Its profile was flat: storing packets for replay
9%, `memmove` 7%, nothing else above 4%, and the event queue, link model and machines together about
a fifth. Full-size figures are in docs/performance.md.

## What we tried, and dropped

| idea | result |
| --- | --- |
| Huge pages for the heap (`glibc.malloc.hugetlb=1`) | 1,358 and 1,001 ns a datagram, against 1,319 and 1,460 without. Within the noise |
| Prefetching the replay buffer's next lines, as 87% of `Stream::store` was one stall behind a cold copy | Its share fell from 9.1% to 4.5%. Three side-by-side runs gave 952, 1,035 and 1,473 ns against 1,084, 1,426 and 1,348. It may be a few per cent, for code that only helps when hundreds of peers share one cache |
| Link-time optimisation | 38.2 CPU s against 37.9 for 160 calls |

The wheel's lists are sorted by insertion, which shows at the extreme. One call of 128 members with
eight speakers at 8 Mbit/s cost 4,364 ns a datagram, a third of it in the two functions that push.
No shipped scenario comes near that, so we left it.

## Wrong guesses

- We expected speed to be the hard part, and planned to strip payloads. It was met at once.
- We took "cut off" for a floor's holder to mean a partition or a roam. A speaker behind a symmetric
  NAT, left with only cone members, kept its floor, and all its listeners counted as orphaned.
  Floors now ask the checker who is cut off.
- A roamer with no NAT was not told that its address had changed, though a real one sees that on its
  own interface. It then believed for good that it was behind a NAT.
