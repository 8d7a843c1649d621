# A screen that was withdrawn or muted was still handed out

**Found by** independent testing of screens with GStreamer.

**How it showed.** A member ended a share, or was muted. A player that opened the SDP file later was shown the last slide.
And when the muted member was the host, its still screen stayed in everyone's `showing`.

**Cause.** The SDP ports kept their own copy of the picture, and nothing told them that the share was over. The root left muted
members out of the lineup, but every peer then put its own sources back in, the root too.

**Fix.** There is one copy, in `KeptScreens`, and it lasts exactly as long as `showing` names the screen. A muted peer offers nothing.
The SDP file stays, so that a running player carries on after an unmute.

**Tests.** `test_no_player_gets_it_after_it_was_withdrawn`, by `devices`, a mute and a BYE, and `StillScreen.AMutedHostsIsWithdrawn`.

**Cost.** A muted member's encoders get no new advice until the unmute.
