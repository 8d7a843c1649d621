# A council of members refilled a server badly

**Found by** a test from outside, of restores.

| how it showed | cause | fix |
| --- | --- | --- |
| The server lacked a line that a present moderator held. | A host whom members elect never stands at the keeper first, and so never gathered. | `KeeperSeat` gathers too, if its own log does not reach back to the start. |
| A meeting that had lapsed went on, with its mutes, and a stranger read its chat. | Only a keeper in good order was believed about the silence. | One that has lost the call counts too, if no voter vouches for the meeting and the winner's folder shows no host for 30 s. |

**Test.** `Losses/ACouncilOfMembers.*`.

**Cost.** The refill waits for a canvass. The first fix [ended meetings that were only quiet](quiet-meeting-ends-with-its-server.md).
