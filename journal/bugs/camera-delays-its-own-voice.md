# On a throttled uplink a talker's camera made its voice late

**Found by** independent testing of audio on thin links.

**How it showed.** A talker's uplink falls to 256 kbit/s, with a second of buffer. That carries its voice, but with the
camera on, the buffer stayed full and none of the audio was in time.

**Cause.** The pace never falls below 300 kbit/s, for the sake of audio and control, but video could use that floor too.
And a trial held video only for the queue's length, as if video were all that the link carried. Here audio and control
take over half. So the queue outlasted each trial, was judged to be someone else's, and the rate went back to half of
the 8 Mbit/s that the link once had.

**Fix.** Where audio and control take half of a link of under 600 kbit/s, video may fill only 70% of it. Under 600 kbit/s a trial holds video for as long as the
queue takes to drain beside audio and control, up to three times its length.

A trial that begins with twice as much sent as delivered, and half a second of queue, convicts there, and no later
one brings the former rate back.

**What failed.** Pacing video by the true rate, with the longer trial, passed three seeds and the real processes. After
an unrelated change two of the three failed. So few datagrams read a link of 256 as anything from 197 to 315.
With that mended, 4 seeds of 24 still took 6 s to drain the first queue, so the backup root now goes without its copy of
the audio meanwhile.

**Test.** `AudioFirst.ATalkerOnAThrottledUplinkIsHeardThoughItsCameraIsOn`: 0, 0 and 0.83 of the voice before.

**Cost.** A peer that sends under 600 kbit/s beside an upload holds its video up to three times as long, once.
If the root dies while such a queue stands, the backup has to wait for that talker's replay.
