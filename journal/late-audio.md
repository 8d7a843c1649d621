# Audio that comes, but too late

## The problem
The longest gaps of planned handoffs were no interruptions. Packets kept coming, over 400 ms old, for
up to 35 s. Every optional move checks the map's estimate of age, but a newcomer or an orphan takes
any seat with video, and nothing looked at a tree once it stood. `variants/thin-far.toml` shows it at
once: its chains are five and six deep before anything happens.

## Options
Calls of 1,000 with a gap of 300 ms or more, summed over its six events, and the longest gap. Seed 5,
no loss. Rows add to the ones above.

| change | calls | longest, ms | frames on time |
| --- | --- | --- | --- |
| at the start, with the [longer lease](distant-successor.md#the-lease-ran-out) | 218 | 26,787 | 0.816 |
| A leaving relay passes on a slot without video | 111 | 26,787 | 0.815 |
| Slack counts from the farthest speaker, not the mean of all | 80 | 26,787 | 0.813 |
| A late member climbs, from 385 ms after 200 ms | 31 | 1,045 | 0.808 |
| From 370 ms after 100 ms | 24 | 807 | 0.805 |
| From 375 ms, and a successor with a free seat is preferred | 3 | 935 | 0.806 |

**The leaving relay was a plain bug**, and the one that the outside recorder had seen twice. Its last
child takes over its slot. A parent with more children than video seats revoked the relay, and then
refused the heir for lack of a video seat. The relay rescued itself to the bottom of the tree, and
took the heir along.

**We had rejected climbing without building it**, because it comes a round trip after the damage and
a speaker's stall might send everyone to the host. The first is true: it turns half a minute into a
second, not into 300 ms. The second is met by asking that the latest packet is about as old as the
average, and that some seat would cure it. Climbs in 200 calls of `bursts-50.toml` fell from 250 to 18
with the first condition. `evening.toml` has 60 in 400 calls, and its frames and parent changes did not move.

## Wrong guesses
- **That the age on the wire was true.** A speaker that also relays restamps its own packets when
  their echo is late, and hid 270 ms from its children on a 500 ms round trip. One then gave up
  video for a seat that was no better. The restamp is now added back on sending.
- **That the map's check on optional moves was enough.** The map counts an upload as at most 130 ms.
  With a speaker farther than that, the host shed a climber, who climbed back: 93 to 158 swaps in two
  minutes among seven members, found in review. A child now checks such a move against the age that it
  measures, which leaves 1 or 2. The same review found climbs on a stale age during silence.
- **That late media is better than a break.** Children who found no seat in time were allowed any
  seat before their relay left. With a cap of two and 10% loss, failing calls rose from 80 to 111: they
  went deep where one of them could have had the relay's slot. Dropped.

## A leaving relay that nobody can leave
With a cap of two, the host has no audio seat to fall back on, and every other seat is two hops deeper.
The relay waited, left after 2.4 s, and its children sometimes asked each other's subtrees first.
Failing leaves of 3,000, with a cap of two and 10% loss, seed 6. The last column counts calls of 1,500
in which audio really stopped, at any event.

| option | 300 ms or more | longest, ms | real breaks |
| --- | --- | --- | --- |
| at the start | 153 | 4,153 | 46 |
| Any seat is allowed after 1.4 s, or after 1.6 s | 194, 170 | 4,292 | 12, 33 |
| At 1.5 s the heaviest child takes the relay's slot | 50 | 1,765 | 33 |
| And the others have reserved a seat by then | 29 | 1,683 | 3 |

The last was kept. A reserved seat needs no new message: a rescue opens once the candidate's label passes
the child's, which happens just when the child's own feed stops.

## Planning for the deadline
That still left about one such leave in a hundred. We first asked whether the handoff was to blame. With
every event replaced by a quiet one, 1,000 of these calls had no gap over 178 ms. With handoffs, the longest
gap was late audio in 88 of the 94 failing calls of 3,000 (seed 912).

We had written that such subtrees may have no place in time at all. That was wrong. In nearly every trace the
child that took the relay's slot had a free seat, if only for audio, and nobody asked for it: each child
looked for video on a map where its sibling had not moved up yet. So the relay now plans, as a host does.
The host's own plan had a like fault. It priced lateness against video, and sometimes chose lateness.

Calls of 1,500 with a gap of 300 ms or more, with a cap of two and 10% loss, seed 901. The last column is
3,000 calls of `phones.toml` with a relay's leave as their last event.

| option | relay leaves | host changes | frames on time | on phones |
| --- | --- | --- | --- | --- |
| at the start | 29 | 24 | 0.790 | 0.9976 |
| Both plans give up video for a seat that the map puts within 370 ms | 1 | 1 | 0.773 | 0.9970 |
| Within 400 ms, and the relay also goes by its measured slack | 1 | 2 | 0.779 | 0.9975 |

The last is kept. The map assumes the farthest possible speaker, so its margin for optional moves costs video
for nothing when the move is forced. On seed 912 and 3,000 calls, failing leaves of a relay fell from 58 to 0 of
6,000, and failing changes of host from 38 to 3 of 9,000. Frames on time fell from 0.789 to 0.778.

| also tried | result |
| --- | --- |
| Naming the relay's parent as a seat for a second child | Its ask took the relay's slot before the others were ready: 18 failing calls of 1,000 with a cap of three, against 1 |
| Passing over a successor whose plan leaves someone late | The same 12 failing transfers of 8,000 (seed 902). Dropped |
| Taking advised moves as made when choosing and seating a successor | 12 to 7, and 5 to 3 on seed 906. Kept |
| The same for a leaving host | It does not wait for them, so its children were refused seats that were not free yet. Dropped |
| Turning a leaf out for an orphan only if that frees a seat | Transfers with a real break fell from 128 to 91 of 1,500, in calls whose video does not fit. Kept |
| No such trade for an old host that holds a seat already | 91 to 87. Dropped |

## What is left
A speaker whose path grows by hundreds of ms is measured slowly, as the round trip's average follows.
On the way the age looks curable, so a member may climb for nothing, and someone loses video until the
tree has shed it again.

With a cap of two children, about one change of host in 3,000 still leaves someone late for a second. In those
traced, another move had just taken a seat that the plan counted on, or the tree was at the deadline already.
The plan moves only the host's own children. It is now [made again when a seat is taken](few-seats.md).

## Trading places
When distant members hold all of the root's slots, a near member below one of them crosses the distance twice. The planner cannot help, because it first moves the distant member aside, and that one has nowhere to wait in time. Advice cannot either, since a planned move to a feed that is 600 ms behind is given up.

So the two change places in one step, as an orphan and a leaf already do. The late member asks the root, and each checks on its own map that the latest member of both subtrees gains 100 ms, and that the distant one stays in time or loses no more than 40 ms. In the story, the late member hears again after 2.2 to 3.7 s, where it never did. The distant one has a single gap of 640 ms, which is its round trip.
