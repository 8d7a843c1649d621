# A rebooted server served expired chat

**Found by** the project's own list of known issues.

**How it showed.** After a reboot, a server kept and served chat for longer by the length of its stop, until the operator stated that length. It did so even if its two partners had run all the while, and had erased that chat.

**Cause.** Only the server's own boot clock could prove a stop.

**Fix.** Each `Follow` now carries its sender's uptime, and a server stores the last one from each partner beside its own stamp. If the same run of that partner is heard after a stop, the difference is the stop's length. No date is read. The stored stamp is the earliest at which the partner can have written the message, so a message that waited makes the stop seem shorter, and never longer.

Comparing the partners' calendars would survive their restarts too. It was rejected because a restored disk brings another calendar, and a length that the operator states later would be counted for the wrong stop.

**Tests.** `RebootOfOne.*` and `Calendar.AMessageThatWaitedMakesNoStopSeemLonger`.

**Cost.** One extension of `Follow` and one of `Meta`. A partner that runs 0.6.0 times nothing.

## What is left

Each of these has a test in `KnownIssueOfErasure` that is expected to fail.

**A stop of a lone server, or of all three.** A server that was off for 60 days and one whose clock gained 60 days have the same disk and the same clocks. To hide the chat without erasing it does not help. A member that is once given a line without its text has passed that line for good, so in the second case it would lose acknowledged chat. The members' dates cannot decide either, as `ADateThatIsAheadErasesNothingThoughAllCallersShareIt` shows.

**An empty server that is filled before such a stop is stated** keeps its partners' younger ages. Two ways were weighed, and neither was built. If a server passed each erasure on, one mistyped length at one server would erase chat on all three. If the new server listed its partners' stop as its own, it would count that stop twice for every line that came from a partner which had already been told. Both turn late erasure into early erasure. To empty the server again cures it.

**A lagging server sends deleted chat,** which the program and the page discard, but altered software could show. We tried to have a server refuse reads while it hears neither partner: [the patch](../isolated-server-refuses-reads.patch). Five tests of the keeper then failed, among them `SickServer.LetsAnotherMemberHost`. A server that is cut off from the other two can hold the end of the log that a new host needs, and it cannot tell that reader from one who wants deleted text. One failure would then hold up a call. The reader must in any case be a member who was entitled to that text until it was deleted.
