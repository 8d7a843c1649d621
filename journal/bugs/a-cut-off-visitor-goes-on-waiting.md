# A visitor who was cut off went on saying `waiting`

**Found by** reading `Status`, and then by a story.

**How it showed.** Someone in the lobby lost their network, and was told so only after up to 14 s.

**Cause.** The 5 s began when the rendezvous was given up, which takes three requests, and a visitor who has waited 30 s sends one only every 3 s.

**Fix.** They begin at the last answer of any server. So that one lost request does not use them up, a seeker repeats an unanswered one after 250 ms, five times, before it slows down again.

**Tests.** `AVisitor.SaysWithinSixSecondsThatItIsCutOff`, which failed before, and `AVisitor.IsNotCutOffByALossyLine`.

**Cost.** A server that stops gets five more requests from each seeker that it had answered.
