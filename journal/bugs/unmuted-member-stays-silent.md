# An unmuted member stayed silent, and a new host forgot a mute

**Found by** independent testing of [the rule that a mute lasts until its target knows of it](heard-after-a-mute-it-slept-through.md), which brought in all but the last.

| how it showed | repeats | cause |
| --- | --- | --- |
| A member two relays from the host, or on a path that is open only from the host, was not heard after its unmute | 3 of 3 | Its report that it has the mute never came |
| After a mute that was taken back at once, or that the target slept through, its next keyframe and up to 2.3 s of speech were dropped | 20 of 20 | The host dated the unmute by when the report arrived, and asked for one only every 2 s |
| After a transfer, a member that slept through a mute was heard for up to 5 packets | 3 of 3 | The new host held nobody back who had not said that it was behind |

**Cause.** What the speaker knew went to the host by the log's messages, while its media went to the root by another way.

**Fix.** The word travels with the media. Each uploaded packet of a run that has been muted carries a pledge: the last mute that it has obeyed, and the first
number since. Any root compares that with the last mute that it has applied. The host's list of unconfirmed mutes is gone, and so is the root's rule by time of capture.

The wait for a report had also given an application time to switch its devices off. So the library now sends nothing until the application has read past its mute, for up to 3 s.

**A first fix** held back only members to which the host had a path. It let those without one be heard too soon, and missed a path that is open one way.

**Rejected.** A prompt report with the unmute's age. A root that is not the host gets no reports, and each new host would cut off everyone who was ever muted for a round trip.

**Tests.** `WhoIsHeard.NotOneThatMissedItsMuteThoughTheHostHasChanged` and `.AnUnmutedMemberFromWhenItHasAppliedTheUnmute`, which were expected failures,
the stories beside them, and `Library.NothingIsSentUntilTheApplicationHasReadOfItsMute`.

**Cost.** The wire has changed. A run that has been muted uploads about 6 bytes more with each packet, which is 2.4 kbit/s for audio. Feeds are as before.

**Holes in that fix**, found by independent testing and mended:

- A newcomer that became the root knew of no ended mute from before its snapshot, and let 0.66 s of speech pass. Each run's last mute is now in the ledger, and snapshots end with a list
  of them if there are any. The test is `WhoIsHeard.NotOneThatMissedItsMuteThoughTheRootHasJoinedSince`.
- A run that was muted and unmuted before it had applied anything, and rejoined from a later snapshot, never pledged, and so was never heard. The same list mends that
  (`WhoIsHeard.ARunWhoseMuteIsOlderThanTheSnapshotThatItRejoinsFrom`).
- The library only dated packets back by 6 s. That missed an older mute, and a still screen's last frame was repeated before the application had read of the mute. The peer itself now holds its media, repeats
  included. The test is `Library.NorIsASlideRepeatedUntilThen`.

A program that reads the command's JSON lines [is waited for too](program-is-heard-before-it-reads-its-mute.md).
