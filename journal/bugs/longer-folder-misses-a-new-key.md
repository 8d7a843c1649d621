# A member with a longer log never followed a new key, and could stop the call

**Found by** a test from outside, of restores.

| how it showed | cause | fix |
| --- | --- | --- |
| After a reopening at a new key, a member who held later events stayed `disconnected`, and was told to reopen a healthy server. | It read the new server from the end of its own log, and the moderator's signature lay before that. | If that reading has no signature, it reads the whole log without text, only to find one. It is then told of the fork. |
| If such a moderator sent `reopen`, he won the vote, found the fork and exited. The vote had ended the good history. | After a refusal he stood again, without examining the history that it had shown him. | He begins his checks again. Under `members`, a folder that is of an earlier history than a healthy server's does not stand. |

The first version also gave way to a history that a kicked moderator had begun at the new key, which a test from outside found.

**Tests.** `AFolderThatIsLonger.*` and `AKickedModeratorWhoIsFirstAtANewKey.*`.

**Cost.** A member who knows none of the signers reads that server's whole log at each try.
