# The fleet at full size

## The question
[The rehearsals](fleet-rehearsals.md) ran one cell of ten machines, which is a hundredth of `bench/swarm/full-size.toml`. They leave three things that no smaller run answers.

1. Do three real servers keep 40,000 real calls' logs, while a tenth of the members return from a partition together, and while 2,000 calls elect a host as one server dies?
   The load tools imitate members, so they cannot show a stampede that only the real ones make.
2. Is there a violation that is too rare for 400 calls, and that the simulator lacks because it charges no time for work?
3. Are the gaps at that size within a fifth of the simulator's, on the same calls?

About 247,000 peers send 280 Gbit/s. A two-core machine carried 248 of them and did not carry 388, so the smallest fleet that runs them all is close to 1,000 machines.
