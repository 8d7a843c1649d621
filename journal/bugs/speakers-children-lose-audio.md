# A speaker's children lost audio that the speaker held

**How it showed.** A record of every packet's delay showed that some listeners never got a few packets
at a host's death, though their parent had them. The gap did not show it, so the report gained
`lost_sound`.

**Cause.** A speaker feeds its own packets to its children only once its parent has echoed that they are
in the tree. An echo released everything from the newest released packet onward. After a swap, the
standby's pulse brought the speaker one of its own packets, which was released alone. The echoes of the
earlier ones then found nothing to do.

**Options.** A first trial let an echo release its own packet even behind the newest. That left 0.2% of
2.7%, and the earlier packets still waited for their echoes. But the pulse's packet says what an echo
says, that the root has put the stream into the tree that far. So it now counts as one, and
the earlier packets go at once.

**Result.** On 200 calls of `host-loss-wired` (seed 8101, `--untold`), 39 of 2,868 listeners lost sound
at the host's death, and now 1 does. Those who missed any at a 200 ms buffer fell from 22.3% to 20.9%.
The gaps did not move.

**Test.** `SpeakersChildren.GetEveryPacketWhenTheRootDies` failed on 5 of its 20 seeds. A first version
without loss never failed, since the speaker then swaps on a feed and not on a pulse.
