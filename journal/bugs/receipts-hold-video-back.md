# Video stopped on a healthy link for want of receipts

**Found by** tracing the longest video gaps of calm simulated calls.

**How it showed.** One listener's picture, or one subtree's, stood still for up to 800 ms in a calm call, and then all its frames came at once.

**Cause.** A sender holds video back while receipts are overdue. It ignored a receipt that any other datagram had overtaken, and on a lossy path
three lost in a row are enough.

**Fix.** Only a later receipt outdates one. This had been [taken back](../changes-taken-back.md) with seven other changes, and by itself it fails neither of the stories that failed then.
[Its figures](../video-that-waited.md) are with those changes.

**Test.** `Receipts.HoldNoVideoBackThoughEveryOneIsOvertaken`. One story, `SlowFeed`, keeps a member below a feed that is a second late. That member now climbs out, so the story loses its bookings as well as its other asks.

**Cost.** None was measured.

**Lost receipts.** Sending them every 40 ms on a lossy path moved a thin root needlessly, and is still out. The sender now bears a longer silence where the way back loses datagrams:
three usual spacings with no loss, and up to six. So video can go for 0.3 s longer into a lossy link that has dipped to nothing. A member that states a limit is waited for as before.
The test is `Receipts.FourLostInARowHoldNoVideoBackOnALossyPath`. It was an expected failure, and now also gives the sender the loss that it measures.
