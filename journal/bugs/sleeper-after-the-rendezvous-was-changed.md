# Members who were away lost the call when its rendezvous was changed

**Found by** independent testing of [the fix for a moved rendezvous](start-forgets-where-its-call-is.md).

**How it showed.** The founder runs `start --rendezvous B` for a call at A, and both servers stay up. She leaves last while a guest sleeps, and starts again. The guest never returns, and neither does any guest at the next meeting.

**Cause.** Leaving last dropped A, since nobody seemed to be left there. But members are never told of B, so all who are away come back to A.

**Fix.** A is dropped only if, besides, it was asked and never answered in that run.

**What was rejected.** Never dropping it: a dead server would keep `start` from ever making a new call. Putting the servers in the log would not reach those who are away.

**What is left.** If A is down for all of that run and then comes back, those whose invites name only A need a new invite, as they do while it is down. Giving A to `start` again serves too.

**Test.** `test_a_former_rendezvous_that_answers_is_kept_for_those_who_are_away`, which failed before.

**Cost.** A call goes on using a former server for as long as that runs.
