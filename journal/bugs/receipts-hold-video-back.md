# Video stopped on a healthy link for want of receipts (open)

**How it showed.** One listener's picture, or one subtree's, stood still for up to 800 ms in a calm call, and then all its frames came at once.

**Cause.** A sender holds video back while receipts are overdue. It ignored a receipt that any other datagram had overtaken, and on a lossy path
three lost in a row were enough.

**Tried, and [taken back](../changes-taken-back.md).** Only a later receipt outdates one, and a lossy path gets them more often. [The figures](../video-that-waited.md) are with the other changes.

**Tests.** These are in 2e382df5, and went with the change: `RoundTrip.VideoGoesOnThoughEveryReceiptIsOvertaken` and `Receipts.FourLostInARowOnALossyPathHoldNoVideoBack`.
