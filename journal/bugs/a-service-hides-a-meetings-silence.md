# A service that hosted hid a meeting's silence

**Found by** a test from outside, with an owner whose orders came every 10 s. Reading its cause showed a likelier story, with an archiver.

**How it showed.** All the people of a meeting vanished, and the backend got no `meeting.silent`. A service that hosts drops nobody whom it cannot hear, so with an archiver the meeting would have seemed live for six hours.

**Cause.** The servers took any host's heartbeat for a sign of the meeting.

**Fix.** A service's writes say how long it has heard no person. The server notes a silence from that, in the rows that it already had, so release 0.6.0 can still read the store. While the server runs, the service still counts as a host in elections. Sending undated heartbeats instead would have let members unseat a host that works.

**Cost.** Up to five bytes in a service's writes. After its own restart, a server counts such a call as having had no host since the last person was heard, until the service is back. A server or a service of release 0.6.0 reports no such silence.

**What is left.** A new host still counts the 30 s that end a meeting from the last host of any kind. So while orders come more often than that, a dead member's other device is refused. `KnownLockout.*` shows it.

**Tests.** `test_a_service_that_hosts_hides_no_silence_of_the_people` and `Webhook.AHostThatHearsNobodyIsSilentButStillTheHost`.
