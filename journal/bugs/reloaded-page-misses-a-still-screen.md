# A reloaded page sometimes misses a still screen after a change of encoder

**How it showed.** `test_a_page_shows_the_screen_of_the_next_encoder` waited 90 s in vain at its last step, in one of three whole runs of the
sanitized build. The page had shown the second encoder's picture, and did not show it again after a reload. With 30 copies of the test at once,
one did not finish in 50 s. With ten at once, all passed in under 6 s.

**Cause.** It is not traced. The encoder makes one keyframe only, so the page depends on a single replay of the kept screen, and nothing would
make good a replay that the new link missed. We have not tried whether 0.4.0 does the same. Its page joined without a click, and it was never
tested under the sanitizers.

**Fix.** The gateway and its WebRTC links are [gone](../playout.md). The page now assembles frames itself, so it knows whether it has a listed
screen's picture, and asks for the replay every second until it does.

**Test.** That last step is a plain assertion again. `AScreenThatIsListedIsAskedForUntilItComesAndAgainAfterALostSocket` tells it on virtual time.
