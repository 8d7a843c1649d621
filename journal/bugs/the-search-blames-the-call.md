# The search blamed the call for what it could not or must not do

**Found by** a test from outside, which read ten failures of `lanternhall search` on fresh seeds, and by [earlier readings](../two-roots-and-late-words.md). The last two were found while writing a random test of accounts.

**How it showed.** The search exited with failures on most seeds, so that a real one could pass for another of these.

**Causes and fixes.** In each case the checker's picture of the call was wrong. No fix rests on a peer's word alone.

| the checker believed | seen as seed:call | it now knows |
| --- | --- | --- |
| Whoever has a place in the tree may speak. | 80110231:1446, 552902:8031, and 80110233:388 with `--meetings` | A run that has restarted, and can have no host, must keep silent while it cannot reach someone who may have muted it. Once it has had a host or has been heard, it is owed to all again. |
| Anyone who reaches the servers can be elected. | 80110231:2816, 770301:6199 | Behind a closed door, that takes someone whose join is in the log. |
| An order counts once a member has applied it. | 770301:5994 | The servers may have stored a closing of the door as everyone died. The verdict on a visitor who then waits is put off, and is `orphaned` if the log later shows no closing. |
| A known address is a path. | 770302:403, 770302:870 and 7:860 with `--pages` | A page's connection ends when either end moves. |
| A restart withdraws only a notice of recording that was applied. | 661401:7408 | It may also withdraw one that was asked for and is yet to be applied. |
| A run that begins from a snapshot obeys every earlier kick. | | It obeys none that an unban has lifted. |
| A meeting's vacancies begin when the checker follows its first join. | | They begin when anyone is shown that join, which can be long before the gap in front of it is filled. |

**What is left.** That a restarted member only listens, and that an admitted visitor waits for a member, are limits of the product. The known issues list both. The checker still reports a visitor who says `waiting` after it has been admitted.

**Tests.** `WhatIsOwed.*` and `MeetingsSeenLate.*`. Each case has a twin that differs in one fact, and must still be reported.

**Cost.** The checker demands less in the first, second and fourth cases. A bug that silences a restarted speaker would go unseen while a member is missing too.
