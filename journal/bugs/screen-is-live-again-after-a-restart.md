# A screen that a mute had switched off was live after a restart

**Found by** a test from outside.

**Cause.** The state folder stored only the microphone and the camera.

**Fix.** The file `switches` has a third line, which 0.6.0 ignores. In a file that 0.6.0 wrote, and in a copy of the database without that file, the screen counts as off if both other devices are, since that is what a mute leaves. A page's storage is unchanged, because no share outlasts a page.

**Cost.** A program that stopped its share with `devices` must switch the screen on again in its next run.

**Test.** `Library.AScreenThatAMuteSwitchedOffStaysOffInTheNextRun`.
