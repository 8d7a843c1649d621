# A meeting that froze with its server ended too soon, or not at all

**Found by** independent testing of [the rule for shared sleeps](../how-long-without-a-host.md).

| how it showed | cause | fix |
| --- | --- | --- |
| All froze for ten minutes, and a guest woke 2 s before the host. The meeting ended. So it did if the host woke first. | Sleeps that differ by under 3 s count as alike, but host and guests waited only 1.5 s for each other. | Once the servers say that they slept too, both wait 3 s more. |
| All slept for an hour, and a newcomer then read their chat. | A shared sleep of up to two hours was taken for a paused machine. | The limit is 15 minutes. |

The second fix only narrows the case. A laptop that is shut on the server and all members looks the same as a virtual machine that is paused under them, and members who hear each other must keep their meeting. Hiding the chat at every shared sleep would take it from that meeting's latecomers. The README lists what remains.

**Tests.** `BetweenMeetings.NorDoesAFreezeOfAllFromWhichOneWakesFirst` and `.AnHoursSleepOfTheServersAndAllMembersEndsTheirMeeting`, which were expected failures.

**Cost.** A machine that is paused for over 15 minutes ends its meetings. After a shared sleep from which a member does not return, a new host can take 3 s longer. Each member asks the servers once as it wakes.
