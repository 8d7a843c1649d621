# Capture times ran seconds ahead after a long stop

**Found by** independent testing, as a lead: after a speaker in two sizes was stopped for 12 s, its video's timestamps
jumped about 7.7 s. The cause was found by reading, and shown in a unit test only.

**How it showed.** Every capture time from then on lay ahead of the clock, by the length of the backlog in the audio
socket. Listeners join sizes by those times.

**Cause.** A packet more than 10 s old passes for a new run's, captured now. The rest of the backlog then seemed to come
early, and each correction to the audio moves the clock of all streams.

**Fix.** Corrections in the second after the clock has lost track of a stream move nothing else.

**Tests.** `Publishing.TheBacklogOfALongStopDoesNotPutTheClockAhead` in `tests/rtp/publisher_test.cpp`.

**Cost.** None.
