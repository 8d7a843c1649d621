# An SDP file that could not be written never appeared

**Found by** independent testing with real encoders and players.

**How it showed.** The disk was full for the 3 s in which a speaker began. There was one warning, and no file for the
rest of the call.

**Cause.** A description counted as made when it was handed to the file thread. Ports that could not be opened were
given up in the same way.

**Fix.** Either failure marks the description as outdated, and it is tried again about every second, with one warning
for a run of failures.

**Tests.** `SdpFiles.AFileThatCouldNotBeWrittenIsTriedAgain`. The retry of the ports takes the same path and has no test
of its own.

**Cost.** None.
