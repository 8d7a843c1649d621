# A slide that was turned during a short outage was never seen

**Found by** independent testing of screens with GStreamer, with an encoder that sends nothing while the screen stands still.

**How it showed.** The viewer, or the presenter, lost its network for 3 s while the slide was turned. The viewer then
showed the old slide for good, under `connected`.

**Cause.** A loss is noticed by the packet after it, and a still screen has none. The viewer knew only that it had once
played a keyframe, and so neither asked nor took a repeat.

**Fix.** A still screen is a state. Its entry in the lineup names its **edition**: the sender's run and the number of its
last packet. `SlideCopy` follows how far the application's picture is whole, and the viewer asks until the two agree. A
packet that the sender keeps back leaves a gap in the numbers, so it changes the edition too.

A viewer knows the packets that it has delivered by their digests, and delivers the rest of a repeat. It used to go by their
age, which gave a newcomer the slide twice or only a part of it.

My first version still sent a repeat in one burst. On an uplink of 2 Mbit/s a slide of 500 KB then grew too old in the queue
every time, and viewers that now never gave up kept that uplink full. A repeat goes at the pace that the encoder would be advised.
In the story that slide arrives after 5 s at 2 Mbit/s up, 11 s at 800 kbit/s up, and 23 s at 800 kbit/s down. I also dropped duplicates
outside the core at first, and the checker rightly objected.

**Tests.** `StillScreen.ASlideThat*ComesAfterItsOutage`, `SlowScreen`, whose viewers first get only a part,
`StillScreen.AfterAnOutageOnlyWhatWasMissedComes`, and `test_after_an_outage_only_what_was_missed_comes` on real processes.

**Cost.** The lineup and a repeat's mark have changed on the wire. A viewer that cannot get a slide asks every 10 s, where it
gave up after four tries, and each repeat goes to all who watch. A screen that left `showing` and returns is delivered again from its keyframe.
I first put that down as a cost, but it is [an open bug](screen-that-returns-comes-twice.md).

The scenarios have no screens. All but `cellular`, whose traces were not at hand, ran at `--scale 0.01` on the same seeds with and without
the first changes to the gallery, before repeats were paced. None had a violation, and no wire ratio moved. Frames on time moved by at
most 0.0012, audio by 0.0006, and frozen time by 6%.
