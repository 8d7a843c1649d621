# What drivers and browsers do to a tab

## The problem

Scripts that ran tabs on a real PulseAudio and a real GPU process showed faults that fake devices had hidden. The worst: every datagram rides in a frame of a silent
audio track, and that track came from an AudioContext on the loudspeaker. A stalled speaker or a restarted sound server took a member out of the call.

## A source for the carrier

Chromium was easy: `sinkId: { type: "none" }` gives a context with a timer for its clock. Firefox has no such thing, so a bare page counted frames a second from each
candidate, in Firefox 153 on PulseAudio 16.

| source | normal | sink suspended | server killed | server frozen |
| --- | --- | --- | --- | --- |
| A default context | 50 | 0 | 50 | 0 |
| A context at a rate of its own, running or suspended | 50 | 0 | 50 | 0 |
| The track of an unconnected receiver, in the page or in a new iframe | 50 | 0 | 50 | 0 |
| Any of those, made anew during the fault | | 0 | 50 | 0 |
| A context at 432 or 768 kHz | 50 | 50 | not run, and 50 | not run, and 50 |

Firefox drives a media graph by a sound device whenever it holds an audio track, and by the system's clock only while it cannot open one. PulseAudio refuses rates over 384 kHz.
We had guessed that a new graph would run on the system's clock until the stalled device woke. It does not: the server asks for one first buffer, and the graph changes over.

Each sender then resamples. Eight tracks cost 15 to 20% of a core at low rates, 26% at 432 kHz and 32% at 768 kHz. A relay has dozens, so that context is only a spare. It takes over when the
usual one has stood still for half a second, which the stock of blanks covers, and goes when that moves again. Whether Windows and macOS refuse the rate too is not known. If they do not, nothing is worse than before.

## Colours

VP8 is BT.601 and cannot say otherwise. Chromium's decoder assumed BT.709, so the obvious fix was to tell it. That passed the script, and would have broken presenters with a GPU. This is how 40,200,40 arrived:

| what the encoder is given | Chromium, as it was | told BT.601, and Firefox always |
| --- | --- | --- |
| Firefox, any frame | 28,175,42 | 40,200,42 |
| Chromium, RGB in memory, as of a phone's turned camera | 31,212,39 | 46,243,39 |
| Chromium, RGB on the GPU | 40,200,49 | 53,228,49 |
| Chromium, RGB that is labelled with BT.470's primaries and limited range | 24,178,41 | 36,204,41 |

Chromium's encoder keeps whatever matrix and range its input has. Sending the colour space along would not help Firefox or native players, which ignore it. So the sender copies any frame that is not BT.601
as RGB under the last row's label, for 0.7 to 1.8 ms at 720 lines. Frames that are BT.601 already are not touched.

That then failed the script. Without a GPU, Chromium captures a tab as BT.601 (Y, U and V were 131, 81 and 69) and labels it BT.709; with one the label is true (149, 74 and 64). No API tells the two apart.
`failIfMajorPerformanceCaveat` gave a context in both. The page now asks for WebGL's renderer and a canvas's byte order, and tests run both ways.

## Echo

A Chromium without its browser-wide canceller hears only WebRTC's own tracks as the far end, so sound from Web Audio came back whole. Playing through a connection within the page cures that, at the price of a second codec and jitter buffer.

| when to do so | verdict |
| --- | --- |
| Always | Every desktop would pay delay for nothing, and the page is already 60 ms behind an SFU. |
| On Android and ChromeOS, by the user agent | Most of those have a canceller in the device, and would pay too. |
| When echo is heard | Chosen. `EchoWatch` correlates the played and the recorded loudness. It takes under 5 s, and a false alarm costs only delay. What came back fell from its full level to silence. |

## Addresses

A ticket had room for five addresses of the machine's own, and six container bridges came before the cable. Nothing in an offer says which one has the default route, unless there is a NAT. A ticket now takes 24, within the same
1,100 bytes, and the guess that `.1` is a bridge decides only beyond that. The 49 pairs of two such laptops connected at the first attempt.

## Safari

None could be run. Chromium has no `MediaStreamTrackProcessor` in Workers, even with its test features, so that path has never run.

## Copies of one frame

Each datagram needed a blank frame to be encoded and passed between threads, and their stock capped bursts. Chromium's older `createEncodedStreams()` sends copies of a frame, so one model does for a whole connection, whose tracks then rest.
A Chromium was the root of eight programs, which sent one talker at 1,400 kbit/s and seven tiles, and it played nothing. Its four cores were full, with no steal time. Old and new ran in turn, three times, for 6 s at each loss. Figures are the whole browser's, in percent of a core.

| loss | blanks | copies |
| --- | --- | --- |
| none | 113, 104, 104 | 89, 60, 66 |
| 10% | 152, 133, 128 | 98, 87, 88 |

The first run with copies sent a quarter more datagrams than the others, probably as padding. In the first pair, the children counted 28 freezes at 10% loss with blanks, and 5 with copies. The aim was half the old cost, and this is about 60 to 65%.
Larger packets, slower tiles, a cheaper inner cipher and SIMD have not been tried.

The standard transform drops copies silently, and so might the old API one day. A trial connection in the preview cannot tell, since no frame is made before the user's click. So real connections are checked by their statistics until one has sent a packet.

## A picture that stepped back

On an overloaded machine, a change of size once began two frames in the past. By reading, `FrameLine` compares the two sizes by each packet's estimated age, and a datagram that lay in a stalled forwarder's socket looks younger than it is.
That has not been reproduced. The keyframe cannot be dropped, since all that follows builds on it, and waiting for the next one would freeze the picture for longer than the step. So the page decodes such frames and does not draw them,
going by the sender's own capture times. A program's player still gets them, with timestamps that run on.

## Firefox's lost goodbye

A Firefox tab that closed soon after joining mostly said no goodbye. We guessed that it lacked blanks, and tried a longer wait in `pagehide` and an earlier spare context. Neither helped.
A log of every blank then showed a stock of 290, and that the Worker never heard of the closing at all. Firefox's own output had the cause: "Script terminated by timeout", inside the handler.
It aborts the running script when a process is about to lose its last tab, so whether the handler got through was a race that any change of timing could turn.

The abort takes one script, so the handler is now registered twice, and the second does nothing if the first finished. Both Firefox cases passed in six runs of six.
`beforeunload` comes early enough too, but the user can still stay after it, and the others would already have logged the goodbye.

## Firefox froze on PulseAudio

Three of ten calls between two Firefoxes on PulseAudio froze one of them for good. In each, gdb showed the same ring. The page's thread waited for an answer from the parent process,
the parent's PulseAudio thread waited in a callback for the page's graph, and the graph waited for a lock. The page reads `outputLatency` once a second, and that was the only thing on its thread
that asks the device anything. A bare page that opened contexts and read it froze at the 32nd, and one that read `baseLatency` did all 40.

The page no longer reads it in Firefox on Linux. There, and in Safari before 18.4, which lacks it, the pictures wait as if the device took 60 ms. That is within what people miss for any device from
15 to 185 ms. The former 0 was outside it for wireless headsets. Telling a headset by its label was not built, since a page sees the labels of microphones only.

Firefox's mock sound card, which the tests used, crashed on the spare context of 432 kHz, and could not have shown this freeze. The tests now give each Firefox a real PulseAudio.
