# A server that had been away took a live meeting for over

**Found by** a test from outside, of outages.

**How it showed.** One of three servers was down for 36 s, and the host died just before its return. A newcomer who read there got the meeting's chat as `forgotten`.

**Cause.** Each server counted the host's silence alone, through its own downtime.

**Fix.** Partners tell that silence with each record that has changed, and a server takes the shorter. It adds the time since it asked, so a notice that lay in a paused server's socket revives no meeting.

**Since replaced** by [one rule for every sign of a host](../how-long-without-a-host.md).

**Test.** `WithholdingAtThree.AServerThatWasAwayLearnsThatTheMeetingWentOn` and `Withholding.AServerThatBootsWithAnOldDateRevivesNoMeeting`.

**Cost.** A few bytes for each notice.
