# `start` made a second call beside the live one, and moved folders badly

**Found by** independent testing of weekly meetings, of the meeting page, and of small disks. The restarted rendezvous was a known limit.

**How it showed.** `start` gave a new call while guests were in the old one: if its founder had left last, was offline, or had given the
command twice. With no `--state-dir` the microphone was then on again. With one, the old call moved to `call-ID`, and that move had faults
of its own:

- A full disk or a kill left the moved call without its identity, which was copied last.
- A `start` that failed after the move had wiped the switches.
- `join` opened `call-ID` even when the folder itself had since got a newer log of that call, and never opened `call-ID-2`.
- The moved copy had the switches of the day of the move.
- A log that the core set aside was dropped without a copy if an earlier call in that folder had used the same name for one.

**Cause.** `start` guessed whether a call was over, from how its last run had ended and from 2 s of asking. Every failure to find out counted
as "over": no answer, a folder in use, a damaged folder.

**Fix.** With a folder nothing is guessed and nothing moves: it keeps its call. Mending the move would have been wasted, since a call now
[waits for its last leaver's folder](../../docs/state.md#folders-of-earlier-releases), and any wrong guess would take that away. Of copies that exist, the one with the longest log is opened, with
the outer identity if it lacks its own, and a device is off if any of them says so.

With no folder there must be a guess, or nobody could start a new call. It now takes proof: a rendezvous that has answered, and listed nobody, for
longer than an anchor's quickest refresh with its jitter. 2 s was shorter than that, so a restarted rendezvous passed for an ended call. A folder in
use or damaged is an error. A new call inherits the switches, and the note that names it is written last, and synced.

**Tests.** `TestStartWithNoFolder`, `test_a_start_that_fails_switches_nothing_on` and `test_of_the_copies_that_an_earlier_release_made_the_longest_goes_on` in
`tests/console/test_state_folders.py`; `test_start_resumes_a_call_after_a_crash_and_after_a_leave`; `CallLookup`.

**Cost.** A new call needs a new `--state-dir`. With none, a new call takes 4.5 s to begin where it took 2 s or none, and two calls at once need two names.
