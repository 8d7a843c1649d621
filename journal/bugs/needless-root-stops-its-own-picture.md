# A talker who took over from a living root was not seen

**Found by** tracing the longest video gaps of simulated calls.

**How it showed.** The root stalls for about 130 ms, and its backup takes over just as it is heard again. Nobody follows the backup, which reigns alone for 600 ms.
If it was the talker, everyone heard it but its picture stood still: for about 470 ms in one size, and 700 to 860 ms in several.

**Cause.** A speaker uploads what its root orders. As the root it took its own order, and with no children that was for nothing. So the old root, to which it did still upload, got only audio.

**Fix.** A new root keeps up what it was uploading for as long as an earlier root's order lasts anyway, which is 1.5 s. Those gaps are now about 240 ms.

**What failed.** Keeping it up only once the old root is heard of. That takes a round trip, by when a size has been closed and needs a keyframe.

**Test.** `PictureGap.ATalkerIsSeenThoughItTakesOverFromALivingRoot`.

**Cost.** A new root's encoder may stop an unwatched size 1.5 s later.
