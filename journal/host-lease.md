# A short or a long host lease

This is from when media needed the host's lease. [election-timers.md](election-timers.md) has what replaced it.

## The problem
The silence that voters bear, the patience, is the largest part of a failover, and the lease follows
it. Wi-Fi stalls last 80 to 600 ms and look exactly like death until they end.

## What was tried
Seed 71, simulator. Deaths: host-loss.toml ended 7 s after the strike, 1,000 calls. Wi-Fi: evening.toml
without fibre for 300 s, 80 calls. Bursts: variants/bursts-50.toml, 80 calls.

| patience | commit | gap p50 / p99, ms | media lost | Wi-Fi: hosts a call-hour, parents a peer-hour | bursts: hosts a call-hour |
| --- | --- | --- | --- | --- | --- |
| fixed 600 ms | a151ed2 | 770 / 942 | 9.2% | 5.9, 26.3 | 0.75 |
| fixed 150 ms | d2d8c76 | 332 / 655 | 0.7% | 26.3, 36.4 | 458 |
| 150 ms, raised on evidence | 48d70c9 | 336 / 664 | 0.7% | 18.3, 32.7 | 70 |

The long lease's 5.9 are hosts that really left, crashed or were kicked. Frames on time on Wi-Fi were
0.9971, 0.9969 and 0.9970, in the table's order.

## What it showed
A needless change is nearly free for viewers. It happens during a stall, which has stopped their media
anyway, and ends at about the time that the stall would have. Its cost is churn in the tree. A long
lease costs at every real death, and pushes the gap past the 400 ms for which a packet can be
replayed, which is why it loses thirteen times the media.

A fixed short lease is ruinous under bursts of loss, so the patience has to learn.

## Learning it
| attempt | result |
| --- | --- |
| 300 ms, and from three gaps in 30 s their mean times a logarithm | Ordinary stalls counted as a pattern. The worst of 200 deaths took 2.1 s |
| 150 ms, the median in place of the mean, and a deposed host reports its stall | Each new host learned bursts afresh: 2.6 changes in the first minute of 50 ms bursts and 6.5 of 200 ms ones, then 12 and 5 an hour |
| Voters note gaps too, the peak is held, and optional transfers wait while patience is high | 1.2 and 3.5 in the first minute, then 0.2 and 1.8 an hour. But three stalls gave one call 1.1 s of patience |
| Fewer than six gaps raise it only to 400 ms | Kept |

Burst figures are from 100 small audio-only calls of 240 s each.

## The choice
Short, raised on evidence. Its price is about one needless change for each call whose host is on
Wi-Fi, and one to four when bursts of loss set in. Under bursts that misses the aim of 0.5 changes a
call-hour: nothing can be learned before the first burst, so only a long lease from the start would
meet it.

## Freezes that no patience covers
An outside run saw a gap of 803 ms at a host's death. Its plan had frozen two earlier hosts, for 1.5 s and, 12 s
before the death, for 1.4 s. The first raised the patience to 400 ms and the second doubled it, although neither
figure would have covered such a freeze, and viewers are better off when such a host is replaced. A story with those two
freezes gave a gap of 730 ms. A stall of over 800 ms and twice the patience now teaches nothing. Wi-Fi stalls are shorter, and
bursts-50.toml and bursts-200.toml (scale 0.002, seed 7711) gave the same results as before.
