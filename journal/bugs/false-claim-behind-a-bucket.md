# A false claim behind a token bucket won the root again and again (open in part)

**Found by** the random search, and then by independent testing on real processes.

**How it showed.** A member claims 8 Mbit/s and has 2, behind a bucket of 64 kB. It was made the root, its link
collapsed, the root moved away, and seconds later it read 8 Mbit/s and won again.

**Cause.** The check of a claim was one train of at most 46 kB, which fits the bucket. So did the trains that raise the
rate after a cut, since they stop at the claim. The footing, which guards against this on other links, ignored claims.

**Fix.** A check that goes at over 25 Mbit/s proves nothing about a lower claim, so a longer one follows, up to 255 datagrams. A
refutation or a collapse now lowers a claimed link's footing. When short trains have raised the rate again, the check is
run again, with growing pauses, and only that or a train that the line has slowed brings back the room.

Only pictures follow the short trains, so they return as soon after a passing cap as they did.

**What failed.** Longer trains after every check that beat its claim by half. They fell into the first second of
ordinary calls, and changed the trees that two stories build.

**A deeper bucket** outlasts the longest train, of 296 kB. Behind one of 2 MB the claim was back in full 25 s after its collapse. A check that outruns the line after a
collapse now confirms nothing, and the link is padded as an unclaimed one is. The test is `AFalseClaimBehindADeepBucket`, and a true claim pays about 7 MB after a passing cap.

**Left.** A false claim of over 25 Mbit/s, or behind a bucket of over 250 kB, is believed until its first collapse. Padding every claimed link at once would find it, but
has not been tried on real processes.

**Test.** `AFalseClaim.BehindABucketIsLoweredAndStaysSo`, with buckets of 64 and 160 kB. With the longer trains and the
lowered footing taken out, only the second fails. The bucket of 64 kB showed the bug on real processes.

**Cost.** A member whose link passes over 25 Mbit/s, and that claims less, sends about 460 kB of trains once, not 46.
