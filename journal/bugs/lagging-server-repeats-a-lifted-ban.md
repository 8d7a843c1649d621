# A server that was catching up told an unbanned guest that he was kicked

**Found by** random calls of real processes, once, under `members` at 20% loss.

**Symptom.** An unban was acknowledged and all members crashed. When they returned, the guest was told `kicked` and exited, though the host did not have him banned.

**Cause.** The record does not show who told him. One way was reproduced: a guest believes the server's ban once a host has written to it, and a new host's claim counted as that before its entries had arrived.

**Fix.** To a banned visitor, the server reports a host as heard only once it holds an entry of that host's term.

**Test.** `MembersAndKeeper.AServerThatHasYetToGetANewHostsLogTellsNobodyThatTheyAreKicked`, which also checks that a ban that stands is still told.

**Cost.** None measured.
