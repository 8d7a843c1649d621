# After Mic off and on, the picture was seconds late

**Found by** independent testing of the meeting page in Chromium, with a camera that shows a counter.

**How it showed.** After 15 s with the microphone off, that member's picture ran up to 3 s behind their voice at every
other page. If they then left, what was left of their picture played under the name of whoever joined next.

**Cause.** Three things.
- The page took the track off its audio line. Chromium then counts no samples, so the RTP clock stood still, against
  RFC 3550, section 5.1.
- `Splicer` took the packets before and after the pause for one run. The receiving browser fits a line through its sender
  reports, so the step skewed its idea of the audio's time, and it held the picture back to match.
- A place in the page went to a newcomer the moment that it was free, with the leaver's frames still in its buffer.

**Fix.** The page makes the line inactive while it has no track, and Chromium then accounts for the pause. For any other
encoder, `Splicer` begins a new run when sound's timestamps and the clock part by over 1 s, either way. A leaver's place
rests for 10 s, the longest that the browser holds a frame, and a newcomer meanwhile gets the spare one.

The splicer alone would not do: it cannot tell a pause of under a second from a late packet, and those add up.

**Tests.** `test_the_microphones_clock_runs_on_while_it_is_off`, `Splicing.SoundRunsOnWithTheClockThoughItsTimestampsStoodStill`
and `test_a_place_that_may_still_be_playing_its_leaver_goes_to_nobody_else`.

**Cost.** Under churn the page may open its next connection sooner. An application that is over 1 s behind in passing
events to a `Splicer` has that delay taken for a pause.
