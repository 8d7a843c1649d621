# The webhook was wrong about whether a meeting was on

**Found by** a test from outside.

**How it showed.** A meeting that went on after all its members had restarted got no `meeting.resumed`. A refused visitor hid a meeting's silence. An archiver's restart after the end was reported as a meeting that fell silent and resumed.

**Cause.** The server judged by its access list, which takes a service for a member, and every mark for a meeting's end.

**Fix.** It judges by the starts, joins and ends that it reports.

**Tests.** `Webhook.AMarkThatEndsNoMeetingHidesNeitherItsSilenceNorItsResumption` and `AServiceThatHostsAfterTheEndIsNoMeeting`.

**Cost.** A silence or resumption reads back a few rows, and at most 256.
