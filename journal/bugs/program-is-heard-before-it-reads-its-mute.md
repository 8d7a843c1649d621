# A program is heard before it has read of its mute (open in part)

**Found by** reading, after [the same fix in the library](unmuted-member-stays-silent.md).

**How it showed.** A program switched its microphone off at each `mute` line. If the unmute came at once, it was heard until it had read the line and answered.

**Cause.** Only the library held its media for the application.

**Fix.** With `--json`, the peer sends nothing from its own mute until 300 ms after that line has left the pipe, or for at most 3 s. The first fix missed a mute that waits for the servers, as a test from outside showed.

**Test.** `test_a_program_is_not_heard_until_300_ms_after_it_has_read_of_its_mute`.

**Cost.** A mute that is lifted at once, or that was slept through, takes 300 ms of speech. It takes 3 s from a program that does not read its output.

**Still open.** A pipe does not show when a line has been acted on, so a program that takes longer than that looks like one that means to go on talking. `test_a_program_has_a_moment_to_react_to_a_mute_that_is_lifted_at_once` asks for 2 s, and stays an expected failure. Holding every program for that long would bring back the loss of speech that the entry above mended.
