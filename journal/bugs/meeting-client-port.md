# A busy --port ended the call that it should resume, and 017777 was read as octal

**Found by** independent testing of `lanternhall-meet` after a crash.

**How it showed.** A run that failed with "cannot serve the page" was followed by a new call with a new invite. And `--port 017777`
served on 8191.

**Cause.** The call was made before the port was taken, and its destructor left in good order. The option was checked as decimal,
and then converted by CLI11, which goes by the prefix.

**Fix.** The port is taken first. The check rewrites the number, for every numeric option.

**Tests.** `test_a_start_that_fails_on_its_port_leaves_the_call_to_come_back_to` and `test_a_port_with_a_leading_zero_is_decimal`.

**Cost.** None.
