# After a reopening under a new key, a returning member cannot come first

**Found by** independent testing of `--council servers` on real processes, in all 3 runs.

**How it showed.** The server's key is lost, and its folder is restored with a new one. The moderator reopens the call and leaves. A guest with a state folder
comes first, and is told that the call's server does not answer. It gets in once another member hosts.

**Cause.** The guest's log names the old key, and `KeeperLink` talks to no other keeper. Only the new history's entries name the new key, and only a member can bring those.

**Fix.** A reopener logs its signature on the keeper's key. A member whose own keeper is silent reads from the one that answers, and takes what it reads only
if that holds such a signature by a moderator whom its own log knows. Without the signature, anyone with an old invite could plant a record at a second lone server.

**Test.** `test_a_guest_comes_first_to_a_call_that_was_reopened_under_a_new_key`.
