# After a reopening under a new key, a returning member cannot come first (open)

**Found by** independent testing of `--council servers` on real processes, in all 3 runs.

**How it showed.** The server's key is lost, and its folder is restored with a new one. The moderator reopens the call and leaves. A guest with a state folder
comes first, and is told that the call's server does not answer. It gets in once another member hosts.

**Cause.** The guest's log names the old key, and `KeeperLink` talks to no other keeper. Only the new history's entries name the new key, and only a member can bring those.

**What might mend it.** A reopening could carry the moderator's signature on the new key, for the server to show.

**Test.** There is none yet.
