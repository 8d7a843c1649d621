# After a retry, each `saved` came a line late

**Found by** a test from outside, of recorded calls, once.

**How it showed.** A member restarted in an outage, retried a line, and wrote more. Once they were stored, each was called `saved` just before the next one's event.

**Cause.** Members match an author's unsaved lines with entries by counting. The author learnt that the first try was stored just as it learnt that it had been dropped. It then took itself for a run that had shown nothing, and removed the retry from its queue.

**Fix.** A run that was ever vouched for keeps the retry's place among its lines.

**Test.** `Unsaved.ARetryThatWasShownKeepsItsPlaceAmongItsAuthorsLines`.

**Cost.** Such a retry is acknowledged only after the run's join.
