# lanternhall-meet carries out a wrong command line

**Found by** a test from outside, of the commands.

**How it showed.** `--name Ada Quill` joined as Ada, `--name --json` as "--json", and `join --token` was refused.

**Cause.** It had its own copy of the options, which had missed the later checks.

**Fix.** Both programs take their options from `src/arguments`.

**Test.** `test_a_stray_word_or_a_missing_value_is_a_wrong_command_line` and `test_join_takes_a_token`.

**Cost.** `--uplink-kbps 0` is refused there, as `lanternhall` refuses it.
