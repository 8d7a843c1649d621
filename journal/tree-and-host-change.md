# What the tree does while the host changes

The transfer measured here, which moved the children before the role, has since been replaced
([one-planner.md](one-planner.md)).

## A host dies
Done in order, recovery is detection, election, news of the winner, and then a round trip to attach.
The starting design removes the last two with standing grants from the heir, renewed all the time.

We get the same with no standing state. A child notices a silent host at about the time the voters
do, and the election needs two more round trips. So the child sends its ordinary rescue to the heir
at once. The heir holds the slot, and feeds it in the step in which it becomes host. A dead host and
a dead relay are then the same code in the child.

In `host-loss` attaching now takes 15 ms of a median gap of 332 ms, which is the one-way trip.

## A host hands over
| option | gap for most of the call |
| --- | --- |
| Pass the role, and let the old host become a relay under the new one | a round trip between the two: the release goes there, and media comes back |
| Pass the role, then move the children | the same, and a leaving host must stay for the moves anyway |
| Move the children under the successor first, then pass the role | one trip, for the release |

We built only the third. Its gap is p50 47 and p99 108 ms on `handoff.toml` (240 calls, seed 101).
It costs one move for each of the host's children, and for about half a second their media takes a
detour through the successor.

That detour was our wrong guess. We assumed that the successor is next to the host. With round trips
of 90 to 200 ms and a successor three hops down, media became too old to play, and the largest gap
was 2,026 ms. Bringing the successor up under the host first, and never easing past what can be
played, made that 463 ms. It still hurt a leaving host, which has no time to bring anyone up. So a
child that cannot afford the detour now does what it would do if the host had died: it reserves a slot
and swaps on the new term. On those long paths (240 calls) that took the largest gap from 2,174 to 324 ms
for `transfer`, and from 2,242 to 313 ms for `leave`. Our first version opened that slot at once, and
wasted a feed that the child could not yet take.

The first run at full size had four calls in 40,000 with a planned gap of 300 ms or more. In two, a
moderator happened to kick a relay, which was as abrupt as a death. A kick now waits up to 1 s for the
relay's children to move.

That did not end them: 1 in 240,000 host handoffs on the next three seeds, and 10 on three more, all
in small calls of phones. We blamed the second copy that a speaker sends to the successor. The real
causes, and the plan that the host now makes, are in [calls-of-phones.md](calls-of-phones.md).

The outside recorder found two more. A transfer to a member with `--max-children 0` was accepted,
and the call had no media from then on. A transfer to a full successor left the old host without a
slot, and the tree was rebuilt by rescue in 350 to 400 ms. The first is now refused, and in the
second the old host trades places with a leaf.
