# Loud sound is cut as silence

**Found by** a test from outside, with ffmpeg's Opus.

**How it showed.** 95% of the packets were left out if the sound lay above 4 kHz, had an inverted channel, or came with a MID of "a".

**Cause.** The level was measured at 8 kHz in mono, and any extension of one byte but "0" and "1" passed for a level. Both were good enough for ranking speakers, and were later used to drop packets too.

**Fix.** Opus is decoded at 48 kHz in stereo. A label is believed without a measurement only if it was declared, or has the usual id and does not look like a MID. Any other can only make sound count as louder.

**What failed.** Measuring behind every undeclared label broke senders whose label under the usual id is right, but whose payload is not plain Opus, as the manual allows.

**Test.** `LoudSound`, in `tests/rtp`.

**Cost.** A full decoding of its own audio, for a sender with no sure label. Pages declare theirs.

**A capital.** A check from outside found that a MID of one capital, undeclared and under id 1, passed for a level of -65 to -90 dBov. Synthetic senders label a quiet room with just such a constant. Measuring such a label too was tried and taken back: their payloads decode as loud noise, so all passed for talkers, and thin links lost the real talker's picture. Such a label now ranks the sender, and only a measurement lets a packet be dropped. So those synthetic senders no longer rest, and a sender with such a MID ranks as noise.

What was learnt of a label is forgotten at a new SSRC, since a second encoder's other MID passed for a change of level.
