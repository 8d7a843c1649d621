# A leaver's H.264 picture flashed under a newcomer's name

**Found by** independent testing of the meeting page in Chromium, after places were given a rest.

**How it showed.** A newcomer whose encoder was already running took a leaver's place. Its tile showed the leaver's last picture for about 0.1 s.

**Cause.** The library's `Splicer` holds packets until their codec is known, and then passed them all. Those before the first keyframe were
decoded over the leaver's picture. For VP8 a gap in the picture IDs prevents that, and H.264 has no such counter.

**Fix.** After a change of hands, H.264 begins at the newcomer's parameter sets.

**Test.** `Place.ANewcomersH264IsNotDecodedOverTheLeaversPicture`.

**Cost.** None that was decodable.
