# A council of members refilled a server badly

**Found by** a test from outside, of restores.

| how it showed | cause | fix |
| --- | --- | --- |
| The server lacked a line that a present moderator held. | A host whom members elect never stands at the keeper first, and so never gathered. | `KeeperSeat` gathers too, if its own log does not reach back to the start. |
| A meeting that had lapsed went on, with its mutes, and a stranger read its chat. | Only a keeper in good order was believed about the silence. | One that has lost the call counts too, if no voter vouches for the meeting and the log's last entry is 30 s old. |

**Test.** `Losses/ACouncilOfMembers.*`.

**Cost.** The refill waits for a canvass. If the server is emptied just as all members restart, a meeting that had logged nothing for 30 s ends. It leaves the same folders as one that had lapsed, so a cure needs them to note when they last had a host.
