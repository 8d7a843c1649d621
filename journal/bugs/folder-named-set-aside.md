# A new folder called `set-aside-for-choir` never met its call (open in part)

**Found by** independent testing of the fix that keeps set-aside logs apart from the call, which caused it.

**How it showed.** `join` with such a `--state-dir` said that the call had ended.

**Cause.** A set-aside log was known by the first two words of its folder's name.

**Fix.** A digit must follow them, as it does in every such folder that 0.3.0 made. The whole form is not demanded, so that a copy with `.bak` at its end stays apart too.

**Test.** `test_a_folder_whose_name_only_sounds_set_aside_meets_the_call`, which failed before. `set-aside-2027-choir` is still kept apart, and is its expected failure.

**Cost.** None.
