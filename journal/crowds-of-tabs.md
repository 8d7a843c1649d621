# Crowds of tabs, and what the root sends

[town-hall.md](town-hall.md) left 500 tabs of which some waited over 6 s to join. A temporary probe in the simulator's development build logged every control
message with its kind, size and relay. Figures are of **one call**, `bench/town-hall.toml --call hall:1`, unless more are named. The *light* call is the same without video or churn, and with only the host's death.

## Joining

A tab needs about 0.8 s for its socket and its first connection, and most then need a second connection to a parent. These are light calls of tabs, each change on top of the last.

| change | seconds to first sound: p50 / p99 / max | the root's control, Mbit/s |
| --- | --- | --- |
| Before | 2.36 / 7.5 / 10.6 | about 10 |
| The root gives the parent the newcomer's card too | 2.32 / 4.5 / 6.0 | 10.4 |
| A newcomer waits for a parent, and fetches the log there | 2.27 / 4.4 / 5.2 | 7.8 |
| It asks for a seat once the host is named, and answers the root by the way that its datagrams came | 2.19 / 4.8 / 5.3 | not counted |

The first row's tail came from the parent's lacking the card. It dropped the tickets that the server passed on, so a probe had to cross the tree first. Those are the first to be dropped in a crowd, and the seat timed out.
The second change has a price: `connected` came later, at 4.0 s for the ninth decile and not 3.6. The third gains little, and its tail is within the noise.

With video, one tab still waited 8.8 s. The rendezvous had listed it to other newcomers, and it was dialling over 80 of them when it needed its parent. A tab that is not yet fed now takes no introductions beyond 24 connections.
The full call's joins then took 2.4 / 4.1 / 4.8 s, against 2.5 / 6.3 at p50 / p99 before all this. Other changes were merged between the last two runs, so that limit's own gain is not isolated.

`ALargeCall.SeatsACrowd` had missed its 2 s on 2 of 21 seeds. With the changes above but the last, its longest wait over seeds 1 to 21 was 1.35 s. We did not find out which change did that.

## What the root sends

This is the full call of programs before these changes, in kbit/s over all its events.

| heartbeats | probes | events | reports to speakers | the map | snapshots and cards | the rest | all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 293 | 169 | 168 | 148 | 101 | 65 | 260 | 1,204 |

We had meant to have relays gather reports. But those are what the root *receives* (170 kbit/s), and it answers none, so that would spare its uplink nothing.

A new host sent every member two copies of its word, and again when it named its heir. It now sends one to each in turn, and the heir's name goes with the next heartbeat. In the light call,
heartbeats in the 2 s after a death fell from 838 to 271 kbit/s, and all control from 1,832 to 1,168. Changes of the root's own card now go only down the tree. That showed no gain in the light call, and was not measured alone with video.

The root's longest step in the light call was 5.6 ms. A fifth of its time soon after a crowd goes to guessing failure domains. That was left as it is.

## Visitors and applause

After 1,100 visitors, 499 programs on cable links joined within 5 s. They had a parent after 0.37 / 0.66 s, and were `connected` after 0.80 / 1.04 s. The ledger keeps 1,024 accounts, so 5,000 should be no worse, but that was not run.
A line from everyone within 3 s was acknowledged in full. The p99 of all requests was 0.57 s among programs and 1.07 s among tabs.

## What is left among tabs

- Video is poor. A listener's picture was frozen for 1,030 s an hour before, and 1,330 after, against 190 among programs. One call does not show whether that rise is noise. It is not traced.
- The audio gap at the host's death had a p99 of 672 ms before and 680 after. In the second run the backup had just refused to stand by for a relay with about 110 below it, which then asked four members in turn.
- The root relays about 1.5 Mbit/s of others' probes and tickets, even half a minute after the crowd.
- A later newcomer behind a symmetric NAT waited 8 s until it met a member that it could connect to.

## Fresh seeds

The call above is a kind one. These are light calls of tabs with `--call hall:0`. Cells are joins in seconds at p50 / p99, and the count of `orphaned`.

| seed | before | without the limit of 24 | with it |
| --- | --- | --- | --- |
| 8821 | 4.6 / 11.8; 336 | 4.5 / 10.9; 783 | 4.2 / 6.6; 45 |
| 8822 | 2.4 / 6.9; 7 | 2.2 / 3.8; 1 | 2.4 / 4.0; 1 |
| 8823 | 11.4 / 16.3; 881 | 11.5 / 15.3; 864 | not finished |

In the first row's last cell, one listener lost 7.9 s of sound at the host's death. The full call of programs at seed 8821 had no violation, but joins of 1.9 / 4.1 s, and was not run on the older code. None of these is traced.

Light calls of 50, 150 and 500 programs cost a calm root 71, 112 and 311 kbit/s of control. They cost it 0.3, 0.55 and 4.6% of a core, with the probe, so its time grows faster than the call beyond 150.
