# A server's new key was refused by members who had missed a step

**Found by** a test from outside, of restores.

| how it showed | cause | fix |
| --- | --- | --- |
| A moderator who had missed one change of key had to send `reopen` twice after the next. | Gathering made her log name the key between, and the link followed that just after it had been let loose. | `KeeperLink` alone lets the client loose, as of the key that the log names then. |
| A guest who had seen someone kicked did not follow the key that she signed, once unbanned and promoted. | The proof held only promotions. | It holds the signed unbans too. One that the guest has applied proves nothing. |

**Test.** `AModeratorWhoMissedAChangeOfKey.*` and `AServersNewKey.IsFollowedByAGuestWhoMissedItsSignersUnban`.

**Cost.** None.
