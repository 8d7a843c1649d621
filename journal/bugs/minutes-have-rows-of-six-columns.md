# The minutes' CSV file had rows of six columns

**Found by** a test from outside, of the page.

**How it showed.** A line that was never saved had the event `wrote`, as a stored one has, and its text stood in a sixth column.

**Cause.** The event's words were not quoted, and three of them had come to hold a comma.

**Fix.** Such words are quoted.

**Test.** `MinutesTest.KeepAnUnsavedLineToItsFiveColumns`. **Cost.** None.
