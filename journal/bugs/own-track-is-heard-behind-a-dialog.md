# An application's stopped microphone was heard behind a dialog

**Found by** a test from outside, in Chromium.

**Symptom.** An application stopped its own track and opened `confirm()`. Its user was heard for as long as that was open.

**Cause.** The SDK sends a copy of the track, which followed the original by a timer on the page's thread. The dialog stops that thread, and the Worker reads on.

**Fix.** The SDK wraps the track's `stop()` and `enabled`, so the copy follows inside the application's own call, and the timer is gone. Sending the original would have had the opposite fault: the SDK could not then stop it at once when it is asked to switch off.

**Left.** A call such as `MediaStreamTrack.prototype.stop.call(track)` passes the wrapper by.

**Test.** `test_an_applications_own_track_is_followed_and_its_recording_announced`.
