# After a crash, one member's SDP file played another

**Found by** independent testing with real encoders and players.

**How it showed.** A listener with `--sdp-dir` was killed and started again. `m1.sdp` was still there, and whoever spoke
first now came out of its ports.

**Cause.** Only a clean exit removed the files, and every speaker got the lowest free block of ports, so an old file
nearly always named ports that were soon in use. Reading the code showed a second way: a file was removed only if it
equalled the latest description, so one whose rewrite had failed stayed for good.

**Fix.** A peer removes, as it starts, each description whose ports no peer holds, and removes any that names a block
which it has just taken. It knows a peer's file by its origin line and by a file name that matches the speaker, since
the folder may be shared or the user's own. Files are withdrawn by their ports, not their text. The search for a free
block starts at a hash of the file's name.

The hash is for what no sweep reaches: a copy of the file, or a crashed peer that never returns while another runs with
a different folder. Such a file meets a given other speaker one time in 1,500, where before it nearly always did.

**Tests.** `SdpFiles` in `tests/runtime/sdp_players_test.cpp`.

**Cost.** The folder is listed at the start, and when a speaker comes or goes. Ports no longer begin at 21000, but lie
in the same range.
