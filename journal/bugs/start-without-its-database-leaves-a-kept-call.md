# `start` makes a second call if a kept call's database was deleted (open)

**Found by** independent testing of `--council servers` on real processes, in both runs.

**How it showed.** Ada runs `start --council servers` with no folder, and leaves. She deletes `state.db`, as the program advises for a damaged one.
The same command then makes a new call. Guests with the earlier invite resume the old call without her, and nobody is told.

**Cause.** `is_over` in `folder_choice.cpp` learns from the stored log that the servers keep the call. Without a log it falls back to asking who is listed,
and takes an idle call for one that is over. With `--state-dir` she does return to the call.

**What would mend it.** `state.call` could name the council, or the lookup could ask the keeper for the record.

**Test.** There is none yet.
