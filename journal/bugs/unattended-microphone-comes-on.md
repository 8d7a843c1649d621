# An unattended microphone came on by itself

**Found by** a test from outside.

**Symptom.** A room's microphone that a moderator had muted came on when a limit on speech was lifted. One that its operator had switched off during "mute all" came on at a later unmute.

**Cause.** The program kept a second copy of the switches, and put it back after the session had switched everything off. It took a limit for a mute. It also learned its operator's wish by comparing the switches before and after a request, so it missed a request for what was off already.

**Fix.** The session alone holds the switches. For an unattended member, a mute, a limit or an absence changes none of them, since the gate holds the media back meanwhile. The documented way for a moderator to give back a microphone that a moderator muted remains, which is to mute and unmute the member. Any `devices` request cancels that.

**Test.** `tests/process/test_switches.py`.
