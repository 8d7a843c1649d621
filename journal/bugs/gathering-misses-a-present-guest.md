# A reopening misses what a present guest holds, in two cases (open)

**Found by** a test from outside, of the fixes to reopening.

**How it showed.** A guest who had missed the moderator's promotion gave her nothing, so the server kept a gap. And a chair who took a call back from a kicked
reopener lacked a guest's later line. His folder keeps the events in both cases.

**Cause.** `FetchServer::salvage_after` judges the asker by the holder's own, older ledger. A moderator who takes a call back stands without gathering, and
the guest has by then stopped as forked, where in 0.5.0 he waited.

**Not tried yet.** The asker could show her signed promotion. A guest whose log bans the reopener could wait as a moderator does, and be gathered from.

**Test.** `tests/process/test_known_losses.py`, which is expected to fail.
