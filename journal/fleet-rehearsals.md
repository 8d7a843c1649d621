# Rehearsing the fleet

## The questions
One machine cannot answer these, so thirteen were borrowed: ten for peers, which is one cell, and three for servers.

1. How many peers does a two-core machine carry when its traffic really crosses a tunnel that runs on the same cores? That fixes the calls' size for 1,000 machines.
2. Is any acknowledged event lost when members' and servers' machines lose power and their unsynced writes, are partitioned, or are paused? A killed process keeps its page cache, so loopback never tests a sync.
