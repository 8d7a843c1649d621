# The page codes and plays by itself

**Problem.** A tab that is a member has its RTP in a Worker, where the browser's own WebRTC cannot play it. `lanternhall-meet` had a
GStreamer gateway for that, with a fixed buffer of 200 ms, where a clean call needs 32. Two ways to play would have been two sets of bugs.

**Chosen.** One C++ `Endpoint` in a Worker of its own, which speaks RTP to either kind of member. The gateway is deleted, with its banks of
places, its SDP and seven GStreamer packages. A second Worker keeps sound clear of the member's bursts of decryption and repair, and lets
`lanternhall-meet` serve the page without the core.

## speexdsp's jitter buffer, or our own

`make bench-playout` gives both the same modelled arrivals: five minutes of 20 ms packets, where each repair of a loss takes 50 ms more.
Cells have the mean delay beyond the quickest packet, and the share of the sound that was concealed.

| path | ours | speexdsp as it comes (4% late) | speexdsp, 1% late |
| --- | --- | --- | --- |
| clean | 27 ms, 0.00% | 10 ms, 0.00% | 10 ms, 0.00% |
| 2% loss | 71 ms, 0.16% | 11 ms, 2.09% | 70 ms, 0.07% |
| 10% loss | 97 ms, 0.64% | 72 ms, 1.21% | 109 ms, 0.21% |
| 20% loss | 135 ms, 0.88% | 110 ms, 1.03% | 129 ms, 0.81% |
| 80 ms of jitter | 94 ms, 0.01% | 87 ms, 1.03% | 90 ms, 0.05% |
| a stall of 150 ms in every 20 s | 46 ms, 0.61% | 10 ms, 0.65% | 10 ms, 0.65% |
| the sender's clock 0.1% slow | 28 ms, 0.00% | 11 ms, 3.18% | 11 ms, 2.99% |

We had guessed that speexdsp would lose on every row. It does not: set to 1%, it picks its delay as well as ours, and is quicker on a clean
path. (It moves in whole packets, so its 10 ms there is the phase that the benchmark gave it, and could be anything from 4 to 24.)

It lost on what it does not do. It changes its delay by dropping a packet or concealing an extra one, in the middle of a word too, and with
a drifting clock it concealed 3% of the sound. It discards a late packet even when nothing else is there to play. Stretching, and the
delay that lip sync needs, would have had to be written around it. What it would have saved is `DelayEstimator`, which is 25 lines. We use
its resampler. Nobody has listened to either: the tests check a tone for clicks, gaps and level.

## Smaller choices

- **Arrivals are timed by the mix's own clock**, not the machine's. Firefox's mock sound card runs at two thirds of its stated rate,
  and the buffer followed it by stretching alone, with nothing concealed.
- **The mix is made in the Worker**, not in the AudioWorklet. That costs a queue of 20 ms or more. In the worklet it would need a second
  instance of the module, and lip sync across two threads. It has [since been built](cost-of-a-tab.md).
- **The picture may lead its sound by 80 ms.** Exact sync would hold every frame for the sound's packet, buffer and card.
- **Only every second droppable frame is marked as a sync frame**, since in Safari the others need their predecessor.
- **G.722 is decoded by 100 lines of our own**, bit for bit as ffmpeg does. The browser used to play it, and WebCodecs does not.
- **A stamp that the page echoes** replaced the gateway's thread that watched for stops of the program. It needs no shared clock, and
  holds however long the backlog takes to read.

## What failed

- Holding the camera's latest frame, so that a busy encoder could take it later. Chromium then gave no second frame. Only a screen's is held.
- Firefox runs no AudioContext that has a destination on a machine with no sound card. The tests set `media.cubeb.force_mock_context`.
- A buzz as the sound of the echo check. On a PulseAudio loop, Firefox cancelled only 9 dB of it and Chromium 25, so Firefox failed a check that it
  should pass. Of bursts of noise they cancel 26 and 47 dB. With the canceller forced off, the check fails, as it should.

## What it costs

The fixed 200 ms hid most gaps of a change of host. The short buffer conceals them instead, so a killed host is now a dropout of about a
tenth of a second on a clean call. In return, glass to glass fell from 182 ms to 34. `make bench-meet` has not been run since.
