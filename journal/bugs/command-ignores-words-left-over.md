# A command ignores the words left over

**Found by** a test from outside, of the terminal.

**How it showed.** `/delete_chat troll` deleted everyone's chat, and `/end of story` ended the meeting.

**Cause.** Nothing looked at the argument of a request that takes none. The JSON lines ignored such a `target` too, and so did the library.

**Fix.** The terminal refuses further words after every command that takes none. The session refuses a target on a request that falls on everyone, for every client.

**Test.** `test_a_command_with_words_left_over_does_nothing` and `test_an_order_for_everyone_is_refused_if_it_names_someone`.

**Cost.** None.
