# Three voters, five, or either

## The problem
Five voters outlive two deaths and give a better choice of heir. Three cost fewer heartbeats, and can
be spread over three regions when only two members live away from home. Most calls are small, with
70% of their members in one region, so that case is common.

## What was tried
All three place their seats by the same rule. Seed 71, simulator, with each scenario ended about
7 s after its strike: host-loss.toml at scale 0.025 (1,000 deaths), regional-outage.toml at 0.06.

| council | commit | host gap p50 / p99 / p99.9, ms | video p99 | planned or needless changes of host, per 100 deaths | outage gap p99 | cut off by the outage |
| --- | --- | --- | --- | --- | --- | --- |
| always three | 5503759 | 336 / 680 / 877 | 1,393 | 13.5 | 1,229 | 29 |
| always five | 2a2b702 | 332 / 647 / 811 | 1,147 | 1.3 | 909 | 50 |
| five, unless three strand fewer | 48d70c9 | 336 / 664 / 795 | 1,163 | 4.8 | 893 | 29 |

About 1,300 peers were affected by the outage. None of the three changed host in five call-hours of
loss-20.toml, and `wire_ratio` was the same to two decimals.

## What it showed
I expected three voters to elect faster. They do not: a majority has to cross regions either way, and
with five the candidate can use the quicker two of three answers.

Three seats go to three regions, whoever lives there, so the heir is often a phone. It hosts badly,
and a planned transfer to a better member follows. Five seats cannot be spread when only two members
are away from home, and those two are then stranded.

## The choice
Adaptive. It cuts off as few as three do, and is nearly as quick as five. It pays with that second,
planned change after one death in twenty.

What remains is mostly beyond placement. Of 50 peers disconnected by the outage in 4,000 small calls
(seed 72), 39 were in calls with only two regions, where one of them has to hold the majority. The
other 11 involved a symmetric NAT: five had one and found no parent, and six were in calls whose only
member in a third region had one.

Seven seats were weighed later, and [gain nothing](failure-domains.md).
