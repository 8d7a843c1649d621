# The page said the opposite of what was sent

**Found by** independent testing of the meeting page in Chromium.

**How it showed.** After a restart with the microphone off, the chat had a red line, "your microphone is still switched off". It
stayed when the microphone was switched on, and came back with each reload. The other way round, the buttons said "Mic on" and
"Stop sharing" while the browser was still asking for permission.

**Cause.** A warning about a state was kept as a line of history. And a button showed its last press, not its device.

**Fix.** The switches' warnings go only to the terminal, since the buttons say it. "Could not be started" is taken back at the next
try, which had the same fault. A button says "starting…" or "Choosing…" until its track is being sent, and a second press cancels.

**Tests.** `test_off_outlasts_a_program_that_hung_and_is_not_said_once_it_is_on` and
`test_nothing_is_said_to_be_on_while_the_browser_is_asking`. I tried for a real prompt, but Chromium refused the devices at once
with every headless screen, so the test holds the browser's answer back. `test_a_share_that_the_browser_ends_is_over_for_everyone`
closes a real shared tab; that was right already.

**Cost.** None.
