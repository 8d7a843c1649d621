# `start` makes a second call if a kept call's database was deleted

**Found by** independent testing of `--council servers` on real processes, in both runs.

**How it showed.** Ada runs `start --council servers` with no folder, and leaves. She deletes `state.db`, as the program advises for a damaged one.
The same command then makes a new call. Guests with the earlier invite resume the old call without her, and nobody is told.

**Cause.** `is_over` in `folder_choice.cpp` learned only from the stored log that the servers keep the call. Without a log it fell back to asking who is listed,
and took an idle call for one that is over. With `--state-dir` she did return to the call.

**Fix.** The creator of such a call notes its council in `state.call`, and `is_over` reads that too.

**Test.** `test_the_same_start_command_returns_to_the_call[deleted]`.
