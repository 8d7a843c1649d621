# Rehearsing the fleet

## The questions
One machine cannot answer these, so thirteen were borrowed: ten for peers, which is one cell, and three for servers.

1. How many peers does a two-core machine carry when its traffic really crosses a tunnel that runs on the same cores? That fixes the calls' size for 1,000 machines.
2. Is any acknowledged event lost when members' and servers' machines lose power and their unsynced writes, are partitioned, or are paused? A killed process keeps its page cache, so loopback never tests a sync.

That run raised a third. Its 400 calls sent each server 1,000 to 2,000 datagrams a second, so 40,000 would send up to 200,000.

3. How many datagrams a second reach one eight-core machine through the tunnel, from many senders, and get their answers? Thirty one-core senders and one server answer that.

The answer was too few, so traffic with the servers is now bundled. Thirteen machines were borrowed again.

4. Do calls still match the simulator on that longer path, does it survive the same faults, and what does a front cost at a full run's rate?
