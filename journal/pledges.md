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

## A crash needs no pledge

With pledges alone, given after 2 s, random faults from outside met a wait in one round of six, and the search in one call of 700. So we looked for other proof that a disk is not old.

| evidence | result |
| --- | --- |
| Members' receipts | They can show that a disk is old, but never that it is not. The member with the newest one may be away. |
| What the partner last saw | The other two confirm a write before it hears of it. |
| A pledge before the first write that the third misses | Every restart would be safe. But any slow server would then be shut out, and each such write would cost two more round trips. |
| A dead holder's ICMP errors, to release a pledge | A firewall sends the same. |
| A note of each commit in the machine's memory | Chosen. Unlike a boot id, it shows a file system that was rolled back in place. |

If the note names the store's last commit, the new run has all that the last one confirmed, and its crash was as harmless as a pause. It keeps that run's pledges, and answers beside either partner. A snapshot that brings back a machine's memory with its disk defeats this, as it defeats a running process. A partner that saw more still exposes it.

The model found one more story. A server is moved to another machine, and later goes back to the folder that it left, whose note is still there. So partners store which machine they last met, and a run resumes only beside one that has met no other. The first rule for that still failed, since the third may have vouched for the move and released its pledge since. The pledges that count are those stored with the run.

## What must wait

Take a moment when C has been away, A and B have gone on, and one of two things happens.

1. B loses power and boots again. We want A and B to go on.
2. A falls silent and C returns. We want B and C to go on.

No rule allows both. Suppose that A was only cut off in the second story. B and C confirm a write, C dies, and B boots from a snapshot that was taken as A fell silent. A and B now see exactly the first story, and would lose that write.

A pledge allows the first story, and without one the second is allowed. So the only choice is when to change over. A server that has just gone is usually restarting or briefly cut off, and one that has been gone for a minute may stay away for days. The change therefore comes after a minute, and two cases wait:

- A machine loses power while all three are up, or within a minute of another's failure, and only two come back.
- A server is away for over a minute, a second fails, and only the first returns.

A server that is stopped in good order pledges at once, since it may be about to reboot. It then waits if that very partner dies before its return. Every such wait ends when the missing server returns, or when an empty one replaces it. None needs a reopening. `tests/keeper/two_stories_test.cpp` plays each beside the story that it cannot be told from.

One bad link gives no pledge, since the server in the middle would become a single point of failure. That server passes on what the far one has instead.

A pledge goes only to a partner whose disk has just worked, since [one that cannot write](bugs/a-pledge-to-a-failing-disk.md) could never release it.
