# A service's visit revived a dead meeting

Found by a test from outside of [the fix](service-decides-about-people.md) that keeps services from deciding about people. Release 0.6.0 does not have it.

**What happened.** A meeting's people vanished without a goodbye. Later a service hosted for a moment, to give an order or because it had restarted. Whoever joined in the next 30 s was put into the old meeting. A sleeper's waiting line was then shown to that stranger, the old vote stayed open, and a guest on a new device was told that her name was taken.

**Cause.** A service no longer ended the meeting, but the servers still counted it as a host. So the next winner was told that the call had been silent for only a moment.

**Fix.** The servers already knew when a host had last heard a person, because webhooks need that. They now report it, and a new host judges the end of a meeting by it. The host's own silence only decides when to stand. A flag in the log was the other option, but it would have changed the stored format, and the servers could not have timed it.

**Cost.** A report has one more extension while a service hosts an unattended meeting. A service that restarts after it has heard no person for an hour ends the meeting, as one that arrives does. Servers of 0.6.0 do not send the extension, so the bug remains until they are upgraded.

**Tests.** `AnArchiverThatComesToADeadMeeting` in `stories/unattended_meetings_test.cpp`, and `owner/visiting_service_test.cpp`, which was an expected failure.
