# Finding failure domains without being told

## The problem
A council outlives a region only if no region holds its majority. Without `--region`, each member's
/16 stood for its region, so every member seemed to be alone in its own, and seats went by uplink.
In outage-untold.toml 36% of the affected peers were left without a host (seed 24, 800 calls).

Distance should tell, but a round trip is two access links and a backbone. A phone next door adds
40 ms, and a fibre line in another region adds about 33.

## What was tried
A model of the scenario's calls alone: 1,500 calls whose home region fails, with the least of four
round trips for each pair. The figure is the share of survivors left without a majority, which is
over twice the scenario's, as that also counts calls that lose only a few members. *Wide* and *narrow* draw
each pair's backbone as outage-untold.toml and the other scenarios do. *Plane* puts regions on a
map, so that a far member is far from everyone by the same amount, which is nearer the truth.

| seats go to | wide | narrow | plane |
| --- | --- | --- | --- |
| anyone | 0.80 | 0.80 | 0.80 |
| those farthest from the host | 0.35 | 0.27 | 0.24 |
| those farthest from everyone | 0.33 | 0.14 | 0.14 |
| the best council over sampled groupings, priors fitted to *wide* | 0.09 | 0.08 | 0.23 |
| the same, with seven seats allowed | 0.09 | | |
| the same, with three seats only | 0.10 | | |
| the same, with tighter access delays and more small domains (kept) | 0.11 | 0.07 | 0.17 |
| the true regions | 0.045 | 0.045 | 0.045 |

## What it showed
One member's distances cannot tell a far place from a slow link. Two far members can: they are
nearer each other than the sum of their slowness would make them. So the host needs the whole
matrix, and since the evidence is weak, a single clustering is often wrong. It keeps 32 likely
groupings instead, and counts how often a council would be stranded. Stated regions are the case in
which all 32 agree, so there is one planner.

The priors that did best on the scenario were leaning on its way of drawing each pair apart: a far
member's round trips scatter more. A story with exact distances failed, and *plane* was added to see
why. The kept priors give up a little on the scenario for that. They were chosen knowing the
scenarios' ranges, and nothing here has been tried on real networks.

A larger council gains nothing. Most members are at home, so more seats only need more right
guesses, and the calls that are stranded even when told have one member elsewhere or none.

## In the simulator
The product fills seats greedily, by who shares the least with those chosen, in place of the model's
search. In outage-untold.toml without video (2,400 calls, seed 9301, 8090847), 3.8% of the 1,403
affected survivors had no host after 6 s.
