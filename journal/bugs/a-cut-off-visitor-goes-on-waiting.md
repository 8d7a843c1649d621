# A visitor who was cut off went on saying `waiting`

**Found by** reading `Status`, and then by a story.

**How it showed.** Someone in the lobby lost their network, and was told so only after up to 14 s.

**Cause.** The 5 s began when the rendezvous was given up, which takes three requests, and a visitor who has waited 30 s sends one only every 3 s.

**Fix.** They begin at the last answer of any server. A visitor asks every 2 s, and repeats an unanswered request every 250 ms for 3 s.
The first fix asked every 3 s and repeated five times, and a check from outside showed that a blip of 2 s then passed for 5.

**Tests.** `AVisitor.SaysWithinSixSecondsThatItIsCutOff`, which failed before, `IsNotCutOffByABlipOfTwoSeconds`, which failed with the first fix, and `IsNotCutOffByALossyLine`.

**Cost.** A visitor who has waited 30 s asks half again as often, and sends a server that stops eleven more requests.
