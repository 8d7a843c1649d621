# `connected` with all audio 1.6 s late

**Found** by independent testing of home lines. A listener's downlink fell to 250 kbit/s behind a buffer of 1.6 s that
stayed full. It said `disconnected` at first, and then `connected` again, with nothing changed.

**Cause.** One-way delay that stands still for 15 s is taken for a new route, and stops counting as a queue. The age of
the media was then half the round trip, 0.8 s, though all of the delay was on the way down.

**Fix.** The meter remembers how far it has raised the path's least. That counts toward the age, up to a whole round
trip, and is paid back when the delay falls. For the age it makes no difference whether a route or a buffer is to blame.

Refusing to forgive so large a rise was the first idea. It would throttle a path for good after a real change of
route, so the congestion controller still sees what it saw before.

**Test.** `LateMedia.StaysLateWhenItsDelayHasStoodStillOnOneLeg`.

**Cost.** None.
