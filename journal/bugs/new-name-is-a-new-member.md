# A new name escapes a ban, and loses a moderator's rights

**Found** by a test from outside, in real browsers.

**How it showed.** A removed "Bo" was back as "bo" in the same tab. A chair who edited her name became a guest, with no warning.

**Cause.** A browser kept one identity for each exact name, and never looked at its others.

**Fix.** Names that differ in capitals or only look alike are one member. A new name in a browser whose member was removed is refused, unless its user says that they are someone else. Housemates who were there before are not asked. The preview and the chat say when a name leaves a moderator's rights behind.

**What is left.** No program can tell a housemate from a liar, or from a private window. The lobby that a removal sets is the defence against those.

**Tests.** `OneBrowser`, and `test_a_removed_guest_may_try_again_and_a_housemate_may_join`.

**Cost.** Join reads the browser's other members of that call.
