# Voters whose audio fills their uplinks hold up everyone's chat (open)

**Found by** independent testing of the fix that pauses a choked talker's media for its own requests.

**How it shows.** In a call of four, three guests talk on uplinks of 80 kbit/s. The host has a wide one, and its lines take 3 to over 30 s. Everyone goes in and out of `disconnected`. Nothing is lost.

**Cause.** The host needs the voters' replies, which wait or are dropped in their modems behind audio. `RightOfWay` pauses media only for a peer's own requests, and for a host of two.

**What failed.** Letting every voter pause while its host cannot acknowledge. On real processes the lines took 3 to over 30 s in two runs with it, and 4 to 13 s in one without, so we undid it.
The pauses last at most 800 ms, and these queues held 1.5 s. We did not try longer ones. [Dropping audio at the sender](talker-floods-its-own-uplink.md) does not mend this story.

**Test.** `KnownIssue.VotersWhoseAudioFillsTheirUplinksHoldUpNoLineOfTheHost`, an expected failure.
