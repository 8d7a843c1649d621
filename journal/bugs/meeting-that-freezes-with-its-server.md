# A meeting that froze with its server ended too soon, or not at all

**Found by** independent testing of [the rule for shared sleeps](../how-long-without-a-host.md).

| how it showed | cause | fix |
| --- | --- | --- |
| All froze for ten minutes, and a guest woke 2 s before the host. The meeting ended. So it did if the host woke first. | Sleeps that differ by under 3 s count as alike, but host and guests waited only 1.5 s for each other. | Once the servers say that they slept too, both wait 3 s more. |
| After that fix, it still ended if the server woke 2 s after the members. | The longer wait needed the server's answer. | A host that has heard of a like sleep from all its members waits as long, and tells them to. It may talk as that wait ends: without that, it went unheard for 6 s in an outage. |
| Those fixes let a sleeper's microphone out after its meeting was over. | A waiting guest let its connection to the servers lapse, and took them for absent. A waiting host began to talk after 1.5 s. | The guest stays connected, and the host waits 4.4 s. |
| One host in 20,000 searched calls still waited in vain, and was then heard by a newcomer for 80 ms. | It took an answer that had lain in its socket for a round trip of 40 s, and did not repeat a lost request. | Such an answer times nothing: `Search.AHostThatHasSleptTakesNoOldAnswerForASlowPath`. |
| All slept for an hour, and a newcomer then read their chat. | A shared sleep of up to two hours was taken for a paused machine. | The limit is 15 minutes. |

The last fix only narrows the case. A laptop that is shut on the server and all members looks the same as a virtual machine that is paused under them, and members who hear each other must keep their meeting. Hiding the chat at every shared sleep would take it from that meeting's latecomers. The README lists what remains.

A member who wakes before both the server and another member has no sign that the sleep was shared, and the meeting still ends: `BetweenMeetings.KnownIssueNorOneFromWhichTheHostWakesBeforeAllElse`. To wait then would cost everyone who wakes out of the servers' reach 3 s.

**Tests.** `BetweenMeetings.NorDoesAFreezeOfAllFromWhichOneWakesFirst` and `.AnHoursSleepOfTheServersAndAllMembersEndsTheirMeeting`, which were expected failures, `.NorOneFromWhichTheServersWakeLast` and `SleepingMeeting.*`.

**Cost.** A machine that is paused for over 15 minutes ends its meetings. After a shared sleep from which a member does not return, a new host can take 3 s longer. So it does under `members`, if all slept alike and no server answers. The host is then heard after 4.5 s, where it took 3 s, or 1.7 s under `members`. Each member asks the servers once as it wakes.
