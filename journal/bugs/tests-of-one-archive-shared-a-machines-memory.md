# Tests of one archive shared a machine's memory

**Found by** CI, in which two tests of `tests/upgrade/test_released_stores.py` failed in one run and passed in another.

**How it showed.** One reopening waited for "an unknown guest" besides the three members that the test expected. Another never began by itself.

**Cause.** A server files its [notes of who hosted last](../who-hosted-last.md) in `/dev/shm`, under its key. Every test that unpacks the same archive has the same key and the same call, so to the product they were one server. If a test in which a stranger hosts had run just before, or ran alongside, the reopening rightly waited for that stranger. The result depended on the order of the tests, and not on the machine's uptime, which we first suspected. Running the stranger's test first shows the one failure every time, and running it alongside showed the other in one run of four.

**Fix.** The fixture `call` gives each test its own folder in memory, as systemd does for a service. The product is unchanged.

**Cost.** None. Those tests no longer leave files in `/dev/shm` either.

**Test.** `test_a_reopening_after_the_upgrade_begins_a_meeting_and_lifts_no_mute`, run after `test_a_newcomer_who_is_first_after_the_upgrade_gets_no_chat_and_lifts_no_mute`.
