# A moderator cannot take a call back from one whom she had kicked

**Found by** independent testing of `--council servers` on real processes, in all 3 runs.

**How it showed.** Ada promotes Bo, kicks him while he is away, and leaves. The lone server loses its logs and keeps its key. Bo comes first, reopens the call
and leaves. Ada's receipt is newer and shows the ban, so her `reopen` should take the record back. Instead it is refused, she is told that the call has forked,
and she exits. The server's vote for her has ended Bo's history too, so nobody can host until Bo reopens the call again.

**Cause.** The server grants the ballot. `KeeperElection::take_office` then tries to fit the keeper's chain, which is Bo's, to Ada's log, and
takes the conflict for a fork. It does not know that this reopening is meant to replace that chain.

**Fix.** The server's report says that the reader may take the record back. If the chain then does not fit, the reopener sets it aside and uploads her own log.
A chain that fits is kept, since the other may be an honest moderator who only had no receipt.

**Test.** `test_a_moderator_takes_a_call_back_from_one_who_was_kicked`.
