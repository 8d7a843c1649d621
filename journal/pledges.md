# Pledges among three servers

A server that starts cannot tell whether its disk is old. It is safe once it has caught up with both partners, but then one dead server makes any restart fatal. Release 0.5.0 let either partner vouch, and lost events whenever that partner had been away.

## Options

| option | result |
| --- | --- |
| A partner vouches only if it heard the others lately | Unsafe. Two servers confirm a write in one round trip, so no "lately" is short enough. |
| Vouch only if the kernel's boot id is unchanged | Unsafe for a file system that is rolled back in place, and a reboot beside a dead server waits. |
| Never vouch | Safe, but no server can be upgraded or rebooted while another is dead. |
| A pledge that expires | Safety would rest on the clocks of paused machines, and a long reboot would outlast it. |
| A pledge that only its holder releases | Chosen. |

Only the last was built. It needed no change to clients. Two answers already count together only if each names the other's run, so a pledged server just stops naming the third.

## What the model found

`models/keeper_pledges.pml` has 2.7 million states, and fails with 0.5.0's rule. The first design was safe for one old disk, but not for a second after the first had caught up. An old disk can bring back a pledge that was released long ago. So a server drops its stored pledges as it begins to answer, and until then vouches only for a partner that holds its own. A first repair, in which two holders cancelled each other, still failed.

## What waits now

Both waits end when the missing server returns, or when an empty one replaces it. Neither needs a reopening.

**Two servers fail within about 3 s, and only one returns.** A pledge takes 2 s and three round trips. This includes a power cut of all three from which two return. No rule can avoid it. In one story A and B crash together and B returns. In the other, C loses its network for a moment, A and B confirm a write, and then A dies and B is rolled back. B and C see the same in both. A server that is stopped in good order pledges first, so this takes a crash.

**One server is away for over 2 s, a second fails, and only the first returns.** This is the price of restarting beside a dead server. Say that C was away and A has fallen silent. If B and C went on, C could then die and B be rolled back. A, which was only cut off, would see nothing but B's restart beside the dead C, and would vouch.

The random search meets these waits when outages overlap, and reported one in 700 calls (`search --council servers --seed 9101`). A test from outside that restarts or swaps a server within 3 s of another's fault meets them in about one round of six.

One bad link gives no pledge, since the server in the middle would become a single point of failure. That server passes on what the far one has instead.

A pledge goes only to a partner whose disk has just worked, since [one that cannot write](bugs/a-pledge-to-a-failing-disk.md) could never release it.
