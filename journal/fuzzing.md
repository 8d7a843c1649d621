# Fuzzing behind the cipher

## The problem
Random datagrams die at the first tag, so they test almost none of a peer's parsers. Valid messages
built from nothing rarely fit the call's state, and die at the first fence.

## What was built
Four whole peers run a call under the simulator's cipher, whose tag leaves out the body. The input
is a script that waits for a kind of message and edits a stretch of it, among requests and restarts.

| target | runs, under ASan and UBSan | found |
| --- | --- | --- |
| `datagrams` | 76,000 in 50 CPU-minutes | nothing |
| `stored_state` | 140,000 | nothing |
| `state_folder` | 306,000 | nothing |
| `invite` | 4.5 million | nothing |
| `rtp` | 5.8 million | nothing |

A run of `datagrams` plays seconds of a call, so it managed only about 25 a second. Dropping the
tracing of comparisons did not help. Dropping the sanitizers, and keeping the library's assertions,
gave about 150. That build found a hang within 400,000 runs: an edit made a packet's number leap, and
catching a child up then counted all the way to it. Another 254,000 runs after the fix found nothing.

Coverage of `datagrams` was still growing when it stopped, so more time may find more.
