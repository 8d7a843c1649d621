# Choosing a camera sent it unblurred

**Found by** a test from outside, in Chromium.

**Cause.** When an application's own track ended, the SDK treated that as an unplugged device, whose user still wants it on, and forgot whose track it had been. `choose()` then opened the raw camera.

**Fix.** The switch remembers the application's track after a fault, so `choose()` leaves it alone.

**Test.** `test_choosing_a_camera_does_not_replace_a_track_that_has_ended`.
