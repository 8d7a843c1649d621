# Video stopped on a healthy link for want of receipts (open in part)

**Found by** tracing the longest video gaps of calm simulated calls.

**How it showed.** One listener's picture, or one subtree's, stood still for up to 800 ms in a calm call, and then all its frames came at once.

**Cause.** A sender holds video back while receipts are overdue. It ignored a receipt that any other datagram had overtaken, and on a lossy path
three lost in a row are enough.

**Fix.** Only a later receipt outdates one. This had been [taken back](../changes-taken-back.md) with seven other changes, and by itself it fails neither of the stories that failed then.
[Its figures](../video-that-waited.md) are with those changes.

**Test.** `Receipts.HoldNoVideoBackThoughEveryOneIsOvertaken`. One story, `SlowFeed`, keeps a member below a feed that is a second late. That member now climbs out, so the story loses its bookings as well as its other asks.

**Cost.** None was measured.

**Left.** Lost receipts. Sending them every 40 ms on a lossy path moved a thin root needlessly, and is still out. The expected failure is `FourReceiptsLostInARowHoldNoVideoBack`.
