# Measuring who sees whom

## The problem

`frames_on_time` asks for every frame of every floor. With ten cameras in three sizes no member is
meant to get that, so the figure says nothing about a gallery. The checker also decoded video floor
by floor, which assumes that a new talker starts with a keyframe. A camera that is always on takes
the floor between two keyframes, and the listener may already be showing it.

## What we chose

**Decode for each camera and size, and then credit the floor.** Each frame's stamp says which floor
its camera held at capture, if any. One decoder serves floors and cameras alike, and groups with no
cameras or layers do no more work for each packet than before.

**Only frames from the time of holding count for a talker.** "Both holders' frames count" could also
mean all their frames in that second. Then the old talker's small tile would fill the second in which the
new one is slow to appear, which is the very fault that `talker_seen` is for.

**Whole seconds only.** A member or camera counts in a second if it was live for all of it. A muted
camera is not live, since no peer may deliver it. The checker goes by the mute that the camera's own
peer applied, because a newcomer may never see that event.

**The encoder never guesses.** Any frame that does not follow its own last one is a keyframe. That one
rule covers a resumed layer, a pause, a restart and a floor's new holder.

## What it showed

`gallery.toml` with one plain stream of 150 kbit/s for each camera, before the core had layers:

| `tiles_seen` | small | medium | large | thin |
| --- | --- | --- | --- | --- |
| simulator, 8 calls | 1.00 | 0.86 | 0.88 | 0.55 |
| swarm, 4 of those calls | 1.00 | 0.86 | 0.88 | 0.57 |

That core carried only the eight who are heard, so eight ninths was its ceiling.

`talker_seen` needs 10 frames a second, so it is 0 for slides at 5 a second. Read `video_gap_ms` there.

## A wrong turn in the search

The first drawn traces went dark for 250 ms in every 400 or 900, whatever the queue. Behind a queue of
30 ms that is up to 55% loss, for ever, and 10 calls in 2,000 failed to join or converge. No promise
covers such a link, so a drawn gap now fits its queue. What then remained was real: two roots that took
over from each other without end, on uplinks that lose nothing but hold packets for 220 ms each second.
