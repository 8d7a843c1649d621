# A new folder called `set-aside-for-choir` never met its call

**Found by** independent testing of the fix that keeps set-aside logs apart from the call, which caused it.

**How it showed.** `join` with such a `--state-dir` said that the call had ended.

**Cause.** A set-aside log was known by the first two words of its folder's name.

**Fix.** The three numbers that 0.3.0 wrote must follow them, of which the first is 0 or has seven digits or more. Anything may come after those, so that a copy with `.bak` at its end stays apart too.

**Test.** `test_a_folder_whose_name_only_sounds_set_aside_meets_the_call`, which failed before. A first fix asked only for a digit, and so missed `set-aside-2027-choir`.

**Cost.** None.
