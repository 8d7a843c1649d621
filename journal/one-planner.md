# One planner, and the crown first

## The problem
Four planners chose parents: for orphans, for advice, for a leaving relay and for a change of host. Each had
its own order, its own picker and its own idea of "in time", and each had grown a rule for every trace that
failed ([few-seats.md](few-seats.md), [distant-successor.md](distant-successor.md)). Most rules of the transfer
came from one fact: under a lease only one host could send, so the next tree had to stand before the role
passed. Hence the detour through the successor, the summons that brought it up first, the move that made way
for the summons, reservations for the next term, and a model of how long each would wait.

## Which goes first, the tree or the role
Epochs let two roots live at once, so both orders became possible.

| | children first (30c71b8) | the crown first (76650f7) |
| --- | --- | --- |
| `handoff` (120 calls), transfer: gap p99, largest | 109, 202 | 111, 129 |
| the same, the host leaves | 98, 155 | 90, 187 |
| the same, video gap p99 | 174, 203 | 168, 176 |
| `phones`, transfer | 172, 259 | 172, 284 |
| `thin-far`, transfer | 143, 170 | 59, 80 |
| `far-regions`, transfer | 211, 384 | 188, 333 |

In ms. The runs are small, the right column is untold and on another seed, and the uplink's controller changed
between them. They show only that the crown first is no worse. We kept it because a child then makes an
ordinary move, so none of the five mechanisms above is left. The planned side went from 2,285 lines and 33 named
durations to about 1,950 and 11.

It has a price. Speakers upload twice for about a second, where it was half that, and on a phone that costs
pictures: the video gap p99 of a transfer in `phones` is 1.5 s, against 0.9 s.

Labels of two epochs could not be compared, so a crossing child did not know how far to ease. The new root now
goes on with the beacon count that it last heard. The difference is then what a speaker at the old root would
add, which is the worst case. A child eases as much of that as it can afford, and goes.

Easing at the source had failed under the lease, since the old host could not send what it still held. Now
it can, and it serves the children that stay below it too, who had borne the whole step.

## One cost
The pickers differed in what they gave up first. That order is now three prices in one sum: no video, audio too
late, no slot. A successor is a root's heir, so one function plans both a transfer and a leave. That gave
leaves something new: any leaf below the relay may be its heir, as in a heap, and in a full tree nobody sinks.

One exception stayed. An orphan ranks parents with video first, whatever the map says of lateness. With the plain
cost a newcomer took an audio slot on the map's word alone.

## Wrong guesses
- **That two roots need nothing of the media.** The first version had video gaps of 500 ms at a transfer. A root
  orders from each speaker only what its own tree wants, and the old root's tree empties. Freezing the old root's
  orders left 390 ms, since the new root's tree starts empty too. The speaker now keeps what it was sending
  until there is one root again, and a new speaker sends video to both at once.
- **That a relay's own slot is free in its plan.** Its parent looked to have room, so no heir was named, and a
  subtree was 3 s late. The slot counts until an heir takes it.
- **That the old root's map is good for a second.** Those who have crossed report to the new root. A child that
  is refused now follows the refusal's hint.

## The sweep's longest gaps
`make bench-sweep ARGS="--seed 41000"` had gaps of seconds in scenario 41603: 60 members with a cap of two, round trips
of 150 ms and 20% loss. At 724afe6 they are 5.7 s at the transfer and 7.7 s at the leave, and 283 and 304 ms with
neither, so the handoffs caused them. The tree was nine deep, with audio close to its deadline. The
transfer put a quarter of it one hop lower, and members then climbed one at a time for over 5 s. The same scenario now has 212 and
239 ms. Its tree is as deep, so quicker repair of audio has a share in that, which we did not separate.

Of the sweep's first 200 scenarios, 8 still have a gap of over 300 ms at the transfer, and 3 at the leave. With a
quiet event in place of both strikes, all but three of those scenarios have such a gap too. Nearly all have several speakers on thin or overclaimed
uplinks. The three (41174, 41182 and 41185: 315, 549 and 305 ms) are not explained.

## Needless moves
With a backup root on the map, `loss-20` had about 10 parent changes a peer-hour, nearly all advised. We
suspected the room, under the new controller. Printing each advice with its figures showed two other causes.
Two lost reports in a row replaced the backup, and each new backup was emptied of its children. And the distance
between domains was measured afresh for each map, which paid for moves of single leaves.

The backup now stays while it is heard, the map's figures follow only a clear change, and a move costs four times
as much once nobody has come or gone for 8 s. `loss-20` then had 0.1 (40 calls, untold, seed 7101).

## Far regions: the map guessed what members knew
Of 12,000 calls of `far-regions` (46bb5b0, untold, seed 60202) we traced six of the worst. One was a mute, and two a
successor kicked as it was crowned. In three, a move or a transfer left a subtree at 280 to 350 ms, a farther speaker
or a further move took it past the deadline, and the last member took up to 3.9 s to climb.

We printed the map's hop beside half the measured round trip, for every pair in those three calls and three others.
Errors in ms, as the range of the calls' medians:

| pair | error | cause |
| --- | --- | --- |
| near, in one domain | +3 to +10 | |
| far, in two domains | -11 to -29 in the three, -2 to -5 in the others | the discounted price of a crossing served as its time |
| far, but put in one domain (about a tenth of far pairs) | -42 to -51 in five calls, and about -80 at the 5th percentile | the guess at domains is wrong |
| one of them far from everyone | +26 to +47 | its access delay holds a crossing already |

So the suspicion of inferred regions was half right, and no factor can mend errors of both signs. Each member now
reports the delay to its parent, for one more byte on the map, and puts its own round trips on its copy. For a member
that weighs a move, the path to the new parent, the hop and its own subtree are then all measured. Any other path
counts a whole crossing. The price of a hop is as it was, so siblings' copies differ only where lateness is at stake.

Largest gaps in ms, untold. The replays are of seed 60202, and take another course with any change: on b92a8cd
only `large:546` still failed. The rest is 800 calls of seed 77101.

| | `large:546`, its move | move | transfer | leave | delay p99 | parent changes a peer-hour |
| --- | --- | --- | --- | --- | --- | --- |
| before (b92a8cd) | 4,318 | 325 | 288 | 317 | 270 | 162 |
| measured paths alone | 537 | | | | | |
| and whole crossings (kept) | 148 | 287 | 318 | 298 | 254 | 150 |
| and uploads of up to 160 ms, not 130 | 146 | 287 | 299 | 298 | 260 | 149 |

The last row is within noise of the one above, and would be a constant fitted to one scenario. The transfer's p99.9
rose from 244 to 283 ms. Gaps of seconds are too rare for 800 calls to show, before or after, so the evidence for
the cure is the replay and a story of such a move, which had a gap of 2.7 s.

`handoff` (320 calls, seed 77202) has the same p99 gaps within 8 ms, and 176 against 184 ms when the host dies.
In `thin-far` (150 calls) no gap passes 104 ms, but delay p99 rose from 252 to 266 ms, and flaps from 149 to 209.

## What is left
- **`far-regions` can still pass 300 ms**: 318 ms at one transfer of those 800 (`medium:89`), not traced. The 12,000
  calls have not been run again. The map still puts the farthest speaker at most 130 ms from the root, a plan for
  others still guesses their new hops, and an advised child checks only against the present speakers.
- Climbing is as slow as it was. In `large:546` the late leaves all asked the root, which had one slot, and
  the next try came over a second later.
- A successor that is kicked 0.2 s after its crown, with children already crossing, cost 846 ms, and 770 before this
  change (`handoff`, untold, seed 77202, `small:144`). The leaving root refuses those who come back.
- Every child is priced at one feed, though a subtree of thin links takes less.
- The map does not know who shares a LAN. Housemates only report their share of the uplink.
- The map knows nothing of loss, so at 20% it takes a deep tree for a comfortable one.
