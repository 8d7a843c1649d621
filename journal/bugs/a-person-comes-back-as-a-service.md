# A meeting never ended when its last person came back as a service

**Found by** a test from outside.

**How it showed.** A bot was killed and restarted with `--service`. A stranger who came days later read the old meeting's chat.

**Cause.** A restart changed the member into a service without a leave, and only a leave ends a meeting.

**Fix.** The host drops the earlier run first. Under the latest rules a service has no ballot, even if it had one as a person.

**Tests.** `test_a_meeting_ends_when_its_last_person_comes_back_as_a_service`.

**Cost.** Such a restart shows as a leave and a join.
