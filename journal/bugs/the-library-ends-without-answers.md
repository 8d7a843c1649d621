# The library ended without answering a private message or a move

**Found by** a test from outside.

**How it showed.** When the identity joined elsewhere, `kEnded` came, and those requests were never answered.

**Cause.** A refusal of the join became `kEnded` at once, and nothing follows `kEnded`. The tree and the courier answer their requests just after that refusal.

**Fix.** The refusal only notes why the call ends. `kEnded` is sent in one place, when the session is over, as it is after a kick.

**Cost.** It comes after the last write to the state folder.

**Test.** `Ending.AnOpenRequestIsAnsweredFirstWhenTheIdentityJoinsElsewhere`.
