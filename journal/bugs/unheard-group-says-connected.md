# A group that nobody hears says `connected` for over 7 s

**Found** by the project's own outside check, which was then eased to count from the group's change of root.
Independent testing on real processes showed it again: two members whose shared uplink dies, while their
downlink goes on, said `connected` for 7.4 to 7.8 s with their chat unanswered.

**Cause.** Both of the state's clocks went by what arrives. A parent feeds a silent child for 2.5 s, and the host's
heartbeats still came, so the 5 s began only when the pair had lost its parent and made a root of its own.

**Fix.** Each feed datagram says for how long any parent between the child and the root has not heard its child. The
host's clock cannot be later than that moment. It stops at the cut, also for a member whose own parent is in the
group and hears it well.

The host's own "I do not hear you" was no use: it comes after 5 s, and it is also true of a member whose requests go
up the tree and are answered. A separate message, sent only to silent children, would have been free in a healthy
call, but needs its own expiry at every hop.

**Test.** `UnheardGroup` in `tests/stories/truthful_state_test.cpp`. `minority_says_so` in `tests/outside` counts
from the cut again.

**Cost.** One byte in each feed datagram and each standby's pulse.
