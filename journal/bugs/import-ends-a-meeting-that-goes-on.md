# An upgrade from 0.4.0 in mid-meeting ends that meeting

**Found by** the tests of released folders, after servers had begun to store a host's silence.

**How it showed.** Members who were upgraded together with their server each got a `leave` and a `join`, and their mutes were lifted.

**Cause.** A server's stored silence had replaced the rule that one which has just started ends no meeting. But it has stored nothing of a call that is only now imported.

**Fix.** That rule stays for an import.

**Test.** `test_a_call_goes_on_with_all_its_events_and_verdicts`, of which all 29 cases failed.

**Cost.** None.

At first no import ended a meeting, since a server told its uptime only of a call that it already held. A test from outside found that, and `AServerWithoutTheRecord.TellsItsUptime` covers it.
