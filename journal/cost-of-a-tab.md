# What a tab costs, and how soon it speaks

A real tab was 60 ms behind an SFU on a clean path, used more than a core to watch nine people, and took 14 s to show a picture on a thin line. It also took children by its uplink alone. All figures are from headless Chromium 156 with no GPU, on virtual cores. Those of single runs are from a crowded machine, where the same run differs by up to 30%.

## Sound waited in three queues

The microphone passed the AudioContext's input queue, the jitter buffer was in the media Worker, and its mix waited in a cushion of 25 to 30 ms that covered the Worker's own delays. The jitter buffer and the cushion each kept a margin for the same stalls.

| change | mouth to ear, ms |
| --- | --- |
| Before | 238 |
| The Worker reads the microphone's track (an earlier trial) | 206 to 212 |
| And the mixer runs in the AudioWorklet | 162, beside Janus's 167 in the same rig |

The last row's rig differs from the first two's by about 17 ms, going by Janus. The comparison at the end has old and new in one rig.

The worklet runs a second instance of the media module, so nothing more is downloaded. It gets the bytes and compiles them. Passing the compiled module worked in Chromium and Firefox, but several projects report that Safari refuses that, and an iPhone would then have had no sound at all. Splicing and lip sync stay in the Worker. Each packet goes to the mixer with its capture time, and every 30 ms the mixer says when the latest one will leave. Decoding each packet in the Worker as it came was not built: concealment and stretching must be decided at the moment of playing, by whoever holds the decoder.

Two things broke. The echo watch had relied on knowing the mix before it was played, and now hears of it up to 30 ms afterwards, so it compares an older part of the recording. And a card that takes 340 ms at once makes packets seem later than the jitter buffer will wait, which concealed 3% of the sound. That was so before too, but the test had counted only the cushion. The buffer's limit now grows by the card's burst.

Firefox has no way to read an audio track in a Worker, so it gains only the mixer.

## Pictures

Where the Worker can write a track, cameras go from the decoder to a `<video>` without the page's thread. Screens stay on canvases: a still slide gives no next frame, and a `<video>` that is moved or paused would stay black.

Each datagram of video also woke the media Worker. A frame's packets now wait for its last, and a gallery's frames go together every 16 ms. A lone camera's frames are 33 ms apart, and so never wait.

Asking for hardware codecs changes nothing, since browsers already prefer hardware where they have it for VP8. Most phones and Macs have it only for H.264. Sending that needs every viewer to be able to decode it, which a call would have to agree on, and no machine here could show the gain. It is not built.

## Where a relay's time goes

A relay of eight with copied frames handled 4,060 datagrams a second, of 927 bytes on average, for 79% of a core.

| thread | % of a core | µs a datagram |
| --- | --- | --- |
| The member's Worker | 25 | 62 |
| The network process | 22 | 54 |
| WebRTC's own | 22 | 53 |
| The renderer's IPC | 7 | 18 |

Within the Worker, the browser's calls for making and writing a frame took 55%, software AES-GCM 28% and the core 14%. So the cipher was the only part of ours worth changing, and SIMD or LTO in the core could gain 3 points at most. A link now uses libsodium's ChaCha20-Poly1305 if either end is a page. One bit of the datagram's number says which, so nothing is negotiated, and two programs keep their hardware AES.

The datagrams are nearly full, so the rest can be halved only by sending fewer bytes or larger packets. Packets of 1,400 bytes would save a quarter of them. But the source packetizes once for every path, and a browser fragments what is too large and so passes any probe. That needs each hop to repack frames, and was not built.

## A tab's own measure of its processor

A loop of fixed work at the start would measure the processor, but not what else runs on it. So the Worker times its real turns. The plain ratio of time to datagrams was 150 µs for a leaf and 93 for a relay on the same machine, since waking costs about as much as three datagrams. An idle tab would then never have been trusted with the children that could prove it. With each turn counted as three more datagrams, idle tabs read 8,000 to 27,000 a second, and real relays have been seen to carry 10,000.

The reading caps the room that the tab offers, at half of what it could carry. The planner and the choice of host already go by that room, so they needed no change. A tab that is held up for 50 ms in four of ten seconds counts as a last resort, like a phone. In a call of three real tabs, on cores that tests were also using, both Chromiums said so, and the root moved to the third within 5 s.

## The uplink's measurement

With copied frames, a Chromium on 300 Mbit/s finished its soak at the second try, was rated 40 Mbit/s, and took over from a host on 8 Mbit/s after 15 s. That cost 21 MB of padding, once. On cores that a build was filling it did not take over in 80 s, which is right for a tab that is short of a processor.

With blanks a soak can never finish: it must pass 6 MB in 5 s, and two tracks hold 0.5 MB and bring 0.1 MB a second. It was tried again every 64 s for good, and a fake tab sent 8.1 MB in five idle minutes. Growing to 32 tracks would hold enough, but those stay for the life of the connection, and still carry only 14 Mbit/s in Firefox. So no soak begins on such a connection, and the tab is rated as before.

## The download

| the member's module | kB with Brotli |
| --- | --- |
| `-O2` | 1,005 |
| `-Os` with LTO, whose link takes over a minute | 905 |
| That, and `wasm-opt -Oz` | 886 |
| `-Oz` for everything, with no locale | 774 |
| `-Oz` but for ciphers and codecs, which was chosen | 789 |

Browsers take Brotli only by HTTPS or from loopback, so the earlier trials had measured gzip.

At 1.6 Mbit/s and round trips of 150 ms, the first picture then took 11.0 s. The page's 71 scripts and styles took until 2.7 s, in rounds of six requests. The two modules took 6.1 s more, and joining 2.1 s.

Preloading the module from the HTML gave 8.8 s, and was not kept. The scripts then wait in the module's queue, so the preview came at 4.9 s. That loses for anyone who spends over 4 s on their name and permissions, which a first visitor does.

So the scripts were bundled after all. They find their Workers by their own addresses, which now go through `../`, and `lanternhall-meet` answers for the bundle with the plain modules. Each row below adds to the one before, and is from one or two runs that differed by at most 0.25 s.

| change | preview, s | first picture, s |
| --- | --- | --- |
| Before | 2.6 | 11.3 |
| One script, one style sheet and one file for each Worker, by esbuild, with Brotli | 1.0 | 9.5 |
| The media module waits for the member's, and loads during the join | 1.0 | 8.9 |
| The member leaves out Opus's decoder, which only measured unlabelled sound (829 to 776 kB) | 1.0 | 8.6 |
| The HTML preloads the member's module (not kept) | 1.2 | 8.3 |

The preload helps only if the Worker's request joins the page's in the browser's cache. It does in Chromium and Firefox, but where it did not, a phone would download 776 kB twice, and Safari cannot be tried here.

We had expected much of the optimisers, but Brotli already removes what they remove. From 3,012 kB plain and 829 with Brotli, LTO gave 2,593 and 834, `wasm-opt -Oz` 2,291 and 809, and the linker's `--compress-relocations` 2,803 and 828. None was worth its time in each build.

The target of 7 s is missed. Of the 8.6 s, 1.0 is the page, 0.6 starting the Worker, 4.1 the module's bytes, 0.45 the WebSocket and 2.4 the join's 14 round trips. With the line full from the first reply it would still be 7.6. ICU is 138 kB of the module, or 0.7 s, but every member must judge look-alike names alike and at once, so it cannot come later.

The bundle may also have mended Safari. `words.js` awaits its catalogue at the top level, and by MDN's compatibility data Safari before 27 fails when several modules import such a one at once. We checked the page's other features against that data too, and the oldest browsers stay Chrome 141, Firefox 128 and Safari 16.4.

## Old and new in turn

These ran on a quiet machine, three times each, with every case on cores of its own. Old is 0.6.0 with copied frames, and new has everything above.

| Chromium | old | new | Janus |
| --- | --- | --- | --- |
| Mouth to ear, ms | 245, 261, 233 | 164, 169, 157 | 171, 180, 162 |
| The same at 10% loss | 280, 279, 284 | 220, 214, 212 | 193, 185, 186 |
| Sound concealed at 10% loss, % | 0.2, 0.1, 0.0 | 0.2, 0.4, 0.0 | 6.8, 5.4, 5.1 |
| A leaf that watches nine, % of a core | 107, 129, 108 | 66, 71, 59 | |
| A relay of eight | 79, 92, 79 | 64, 77, 69 | |
| The same at 10% loss | 119, 125, 106 | 98, 111, 106 | |

The relay's gain is the cipher's and that of fewer messages to the media Worker. Those two were not timed apart, and neither were `<video>` and the batching in the leaf. An earlier trial of `<video>` alone gave 111 and 80.

Five pages on two cores, at 10% loss, lost their host with a gap of 168 / 483 ms before (six deaths) and 175 / 313 after (nine). With no fault the p99 fell from 273 to 163. Twelve pages were measured later, as a later section tells.

Firefox ran on a crowded machine. Its mouth to ear was 253 to 323 ms before and 216 to 222 after, in four runs each, taken in turn. Two further runs on each side gave nothing, probably by [a freeze that was later mended](devices-and-browsers.md#firefox-froze-on-pulseaudio). One run beside other browsers gave 385. Its leaf fell from 214% to 180% in one pair. As a relay of eight it gave each child 34 of 270 frames a second before, and 100 after.

Ending the soak on blanks also changes the simulator's pages, which all have blanks. In 44 calls of `real-calls` the medians hardly moved, and neither did the p99 of a host's or a relay's death. The talker went from 551 to 543 kbit/s, and a transfer's p99 rose from 311 to 868 ms. So few calls cannot tell that from chance, and two larger sweeps ran out of time. Two calls of `top-of-the-hour` improved, from 0.89 to 0.97 of audio on time.

## Four more attempts at the relay

A relay of eight sent 3,500 datagrams a second, of 989 bytes on average, and received 580. Of those sent, 72% were full packets of video, and under 1% were control. WebRTC's thread, the network process and the renderer's IPC took 62 of its 88 points. The Worker took 23, of which the browser's calls were 63%, the core 25% and the cipher 10%.

Each trial ran beside the unchanged code on a crowded machine, so only the ratios count.

| change | frames sent a second | CPU, % of a core |
| --- | --- | --- |
| Datagrams are packed as one stream into frames of 1,430 bytes (5d52581f) | 3,200 to 2,200 | 83 to 70 |
| The same with 2,000 bytes, which IP fragments | 3,650 to 1,740 | 93 to 70 |
| LTO | | no change: 63 µs of the Worker's time for each datagram, against 65 |
| SIMD for the cipher and the erasure code | | no gain: sealing 1,000 bytes took 3.4 µs, against 3.3 |

Even half the frames save only a quarter, since the bytes and the fragments cost too. That would just reach the target of 52, but only by sending fragments on every path, which many NATs drop. Frames of 1,430 bytes reach about 58, and a browser cannot tell whether a path fragments them. A frame may wait 10 ms to fill, and its loss takes two datagrams with it. One pair at 10% loss showed nothing, since both relays were short of a processor. So packing was not kept.

At 10% loss the relay sent 4,830 datagrams a second and received 2,030. Spacing the children's reports by 20 ms, from 5, left 1,250 received and cost 113 to 130% against 148. That pair probably flatters the change. Its unchanged side received 4,600 to 6,000, which reports cannot explain, and a later count by kind found up to 2,100 a second of the new children's padding. Fewer reports also delay every repair, so the change was not kept, and the benchmark now measures again once the padding has ended.

The target of 68 at 10% loss cannot be met with packets of this size. With no parity and no reports at all, 3,500 / 0.9 datagrams would go out and 650 come in, which is a ninth more than the clean relay handles for 70%.

Hardware codecs are still not asked for. By default a browser already takes hardware where it has it, and `prefer-hardware` only removes its way back to software. `check.html` now saves which codecs a device has in hardware, which is what a decision on H.264 needs.

## When the host of real pages dies

The first runs of twelve pages gave a p99 of 211 ms without cameras and 144 with them. The rig was partly to blame: each dead host's browser started again on the others' cores, and the stalls probably taught them patience. It now starts on spare cores. docs/performance.md has the results.

| three runs of 20 deaths, ms at the median / p99 | until an orphan has a new parent | gap in sound |
| --- | --- | --- |
| Twelve pages | 71 to 84 / 153 to 169 | 92 to 96 / 173 to 205 |
| With cameras | 58 to 64 / 104 to 116 | 81 to 90 / 125 to 133 |
| Five pages on two cores | 61 to 77 / 164 to 219 | 96 to 130 / 195 to 318 |

So four fifths of the gap is the time to decide that the host is dead. We had expected cameras to make it worse. They help, probably because a dense feed shows sooner that its silence is not loss.

A parent that has stalled is waited for up to 3.5 times as long as its longest stall. Commit eefabdd0 removes that factor. Five pages on two cores of a crowded machine, with ten deaths a run and taken in turn, went from 266 / 722, 604 / 1,171 and 542 / 1,116 to 222 / 548, 186 / 350 and 239 / 395. But the longest gap with no fault went from 769 to 2,978 ms.

On a quiet machine the two ran side by side, three times with twelve deaths each.

| p99 of the gap, ms | as it is | without the factor |
| --- | --- | --- |
| Twelve pages | 173, 186, 178 | 206, 170, 179 |
| Five pages on two cores | 299, 271, 237 | 268, 192, 175 |

So the factor costs starved pages 30 to 80 ms, and is not why twelve pages miss 135. Their tail is not traced further. In the simulator, 200 calls of `host-loss` and 40 of `real-calls` had the same gaps and changes of root either way, so they hardly reach the factor. It is for links that stall again and again, and stays until those scenarios have been swept without it.
