# An end for all looks like a member's own doing

**Found by** a test from outside, of the terminal and the library.

**How it showed.** The terminal said "bo unmuted bo" of a mute that had ended with its meeting. A bot that never asked to leave got a `kEnded` with no reason.

**Cause.** Such an `unmute` names its target as its author, and the terminal worded it as an order. The library knew of no reason but a kick or a failure.

**Fix.** The terminal says "bo is no longer muted", which is true of both cases. A leave that the application did not ask for has the text `kMeetingEnded`.

**Test.** `test_nobody_is_said_to_lift_a_mute_that_ended_with_its_meeting` and `Library.AnEndForAllDoesNotLookLikeOnesOwnLeave`.

**Cost.** A program that takes any text in `kEnded` for a failure now does so after an end.
