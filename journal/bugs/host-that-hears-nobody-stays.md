# Under loss, a host that heard nobody stayed for over 6 s (open)

**Found by** a simulated call. A story of six members at 20% loss showed it on 7 seeds of 200.

**Cause.** The host still reaches the keeper, and gives way only to a candidate who has had more support for 1.5 s. Members who hear the host stand, or support another, only once it tells them that it does not hear them.
It slowed down towards silent members, so that word left at about 2.3, 3.4 and 5 s. The ask for support and its answer then each went once.

**Tried.** Writing to a silent member at least every 400 ms for its first 5 s left 2 seeds of 400. Sending the ask and its answer in copies on a lossy path left one, where the same host was elected again.
Neither is in the code yet.

**Test.** `KnownIssue.AHostThatHearsNobodyIsReplacedWithinSixSecondsThroughLoss`, an expected failure.
