# A long header in the backend's answer would have ended the server

**Found by** reading the HTTP library while writing the fuzz target for a webhook's answers. It was never released.

**How it showed.** One header of 64 kB or more made the parser throw an exception that the webhook's thread does not catch.

**Cause.** The limit for all headers had been raised to 256 kB, and Beast stores no single one that long.

**Fix.** The client's parser keeps no headers.

**Cost.** None.

**Test.** `HttpAnswer.MayHaveOneVeryLongHeader`.
