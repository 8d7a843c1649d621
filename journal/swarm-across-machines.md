# Directing and checking a call that spans machines

## The problem
The simulator's director picks "the host" by looking at the call, and its checker sees every step in
one order. On many machines nobody sees either. Machines may not command each other, any of them may
be killed, and their clocks differ by more than the margins that `loop` and `two_hosts` depend on.

## Options
| option | why not, or why |
| --- | --- |
| One machine directs each call | It is a command channel, and an outage takes the director with it. |
| Ship whole traces and check in `merge` | Hundreds of steps a second for each peer, and a killed machine's trace is lost, though its last second matters most. |
| Directors in lockstep, acting on a view that is 200 ms old | Exact while nothing is late, but every floor would pass 200 ms late, and a partition breaks it anyway. Not built. |
| **A copy of the director everywhere, and each seat's truth from its own machine** | Chosen. Copies that disagree strike another victim, but cannot mislead a checker. |

The checker trails the call and reads up to the instant that all neighbours have vouched for. Steps
that come with every packet are checked where they happen, and told to others only when they change
or twice a second. Clocks move up to the foremost neighbour's, which needs no round trip and means
that no effect is stamped before its cause. On 1,000 machines the worst bound on the error was 2.2 ms.

## What went wrong, and what showed it
Running the same calls in the simulator found more than the tests did.

| symptom | cause |
| --- | --- |
| Median delay 35 ms against the simulator's 47 | The director's view had no uplinks, so it took all but the host to be cut off, and only hosts spoke. The swarm looked *better*, and I first put it down to noise. |
| 0.8% lost media on planned moves, against none | A listener's machine guessed which frames were keyframes. It now reads a frame's size from its packets. |
| 39 orphans at the instant of a power cut | The machine that counts a lost machine's violations judged silences that it had never been able to see. |
| Gaps of 16.5 s and 2 orphans, when 90 machines died at once | Read from the code: two floor claims in one instant tied, so that a dead member's could win; and the director still relayed through the dead. |
| 99,895 `wrong_media`, all in one cell | The network between one machine and much of its cell was down, so its members' ids were never told. Ids now follow from the scenario, and the report names machines that went unheard. |
| 215 orphans on 1,000 machines, all in one cell | Calls were dealt to machines in turn. With 109 large calls, three neighbouring cells got them all: up to 103 peers on a machine against a mean of 21. A rehearsal on 40 machines is one cell and could not show it. By `--describe`, 82ad579 brought the worst machine to 57, with 110 over 30, and 4bdfcb1 to 27. |
| Five runs in which no call began | The start time passed before the machines were ready. I blamed page faults the first time, but touching 200 MB took 1 s: it was 160 state folders opened one by one, in about 15 s. They now open together. Later I simply left too little time to copy the program. A machine that misses the start now refuses at once, instead of playing out a dead run. |

The first mass outage (3431a3b, 240 machines) had those faults, and a p99 gap of 5,177 ms. With the
fixes it was 647 ms against the simulator's 639, with no violation. The 16.5 s gaps never showed on
loopback with either version, so which fix cured them is not known. Those two loopback runs, at low priority on a crowded machine, had a p99 of 2 s against the simulator's 0.66,
and the second reported no lag. At normal priority and with a longer warm-up it was 0.66. I suspect
timers learned in a starved warm-up, so lag in the warm-up now counts too.

## Can the power-cut run fail?
With `fsync` turned into a no-op (libeatmydata), the same power cut left 186 of 186 peers orphaned:
no call came back. With it, all came back and nothing acknowledged was missing.
