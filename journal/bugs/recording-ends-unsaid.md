# A recording ends with no notice

**Found** by a test from outside, in real browsers.

**How it showed.** After the browser had been frozen, the recording was sometimes over, and nothing said so.

**Cause.** The page could not tell a recorder that had stopped by itself from one that the user had stopped. A stop for a refused notice was not told either.

**Fix.** Each stop that the user did not ask for is told. One by the browser saves its file, and the recording goes on in another.

**Tests.** `test_a_recording_that_the_browser_ends_is_told_of_and_goes_on`, which stops the browser's recorder directly, since a freeze does so only now and then.

**Cost.** None.
