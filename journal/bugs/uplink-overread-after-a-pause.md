# A pause of the timekeeper made an uplink read too fast

**Found by** the project's own `test_a_call_forms_and_plays_through_shapers_with_an_mtu_of_1200`, which failed about one run
in seven on a busy machine. Independent testing then repeated it at will, by stopping every member for 30 ms in 100.

**How it showed.** An uplink of 8 Mbit/s behind a bucket of 64 kB was taken for up to 12.6, and stayed so: the footing only
rises until media overloads the link.

**Cause.** `TrainTimer` fitted a line to the times at which the timekeeper *read* the cars. A pause misleads that in two ways.

- A train that a bucket let through at once, with a pause in the middle, lasts about as long as one that a line has slowed.
  It then passes for a measurement, at a rate that nothing carries.
- Cars that waited out a pause are read in a bunch. Where the tail begins in that bunch, or in the bucket's, the fit is too flat.

**Fix.** A train has no result if one gap holds most of its time, or of its tail's, and is over 5 ms. The sender tries again a
second later. Beside the plain fit there is one to only the last car of each bunch, and the slower reading counts.

**What failed.**

- Kernel timestamps were considered and not tried. They would not cover a pause of the sender or of a router.
- The first version fitted the ends of bunches over the whole train only. A pause of 3 ms inside the bucket's burst left one early
  point with much leverage, and 8 Mbit/s read as 10.4. The tail needs the same treatment, with its own measure of a bunch.

**Test.** `Train.NoPauseOfItsTimekeeperMakesALineReadFaster` plays the whole ascent for five buckets, with a pause of 3 to 55 ms at
each moment of each of the first four trains. Before the fix it stopped at its first overreading, 9,836 kbit/s.

**Cost.** A second for each spoiled train. The slower of two fits reads a jittery link slightly lower.

**Two pauses in a row.** Independent testing once read 8,561 kbit/s on such a line, on a loaded machine. If a router holds cars while the timekeeper wakes, even a bunch's last car is late, and the first
of those tilts the fit. A train now has no result either if it reads 15% above the median of the rates between the ends of its bunches. The test is `Train.TwoPausesInARowDoNotMakeALineReadFaster`, which was an expected failure.

Taking that median as a third reading failed the first test: a lower reading of a bucket's burst passed for a line, and 8 Mbit/s ended as 8.2.
