# A missing token is reported as a lost disk

**Found by** a test from outside, of upgrades from 0.4.0.

**How it showed.** The last to leave an old call returned to a server that now asks for a token. He was told that it had lost the call. A moderator with an older folder followed that advice, and dropped his last line.

**Cause.** `KeeperElection::on_refusal` looked at the server's lack of a record before it looked at the refusal. A full server was misreported in the same way.

**Fix.** A refusal to create a record is reported as what it is. The member waits and says that the token is needed, since another member may bring it.

**Cost.** None.

**Test.** `test_a_missing_token_is_not_taken_for_a_lost_disk`.
