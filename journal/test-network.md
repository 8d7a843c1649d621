# Testing real processes under loss and delay

## The problem
The tests and benchmarks need loss, delay and partitions between real processes. The same network
must serve etcd, SRT and RIST, or a comparison means nothing, and `make test` must work for an
ordinary user.

## What we chose
A user and network namespace for each call, in which a small program holds every packet in a
netfilter queue. We built only this one. Impairment inside the peer would not serve the rivals, a
UDP proxy would change the addresses that peers learn and could not carry TCP, and netem is a kernel
module that not every machine has.

Asked for 10% loss, it lost 9.98% at 2,400 packets a second and 10.00% at 11,400, with no overflow.
With 30 calls at once on 32 idle cores, no packet was held more than 8 ms too long. With the machine
shared, that was 69 ms, so every run prints it.

## What went wrong
- **A delay of 0.03 ms.** Our first check of the delay read kernel timestamps, and the kernel stamps a
  packet before netfilter holds it. Recorders sit on unimpaired addresses, where the stamp is right.
- **SRT was 44% late.** On a busy machine its median delay crept from 385 to 398 ms, against a
  deadline of 400, although it had lost only 6%. That would have flattered us. The targets now count
  only the packets that a rival never delivers, and each is set by the tuned rival that makes it harder.
- **The baseline had never run.** Every test had used a quick build. The first side-by-side run built
  it as a user would, and every join crashed; see [baseline.md](baseline.md).
- **A planned move seemed to cost 80 ms.** An undisturbed call at 10% loss shows the same, because some
  packet in 6 s needs a resend. The benchmark now prints that row first.

## Flaky tests
We ran the 33 tests twelve times over on a machine with more runnable work than cores. Four rounds
failed, and later rounds found three more faults.

| failure | cause |
| --- | --- |
| no host yet | the test asked before any peer had named one |
| no relay to kill | the only relay of seven peers was the speaker; a tree of nine always has another |
| 7 of 8 slots filled | moves to a member who had joined 50 ms before were refused for want of a path. A requested move now waits for it |
| a move to an unreachable parent succeeded | the test cut one link, and the peers relayed around it |
| a child still under a paused relay | the harness called a tree settled although it ran through that relay |
| a 500 ms gap at every peer at once | not found. It did not recur in 200 runs of that test. The harness now records when it was itself stalled, to tell a stuck machine from the product |

Looking for the last one, we slowed the simulator's disks. Planned transfers kept a 120 ms gap with
writes of up to 150 ms, and took 920 ms with writes of 400 ms. That was not our failure, which had no
election, but the council's timers now follow the measured write time.
