# An unmute made a page's devices live without its user's say

**Found by** reading the manual against the promises: it was listed as a limit.

**How it showed.** A muted user, who knew that nobody could hear them, was heard and seen the moment that a moderator unmuted them.

**Cause.** A mute stopped the packets and left the switches on.

**Fix.** A mute switches microphone, camera and screen off, and they cannot be switched on until it is lifted. The program does
it, so it holds with a page that is busy or closed. The page follows a count of mutes, so it cannot miss a short one.

`lanternhall` and the library are as they were. Their media comes from an application, which sees the mute and decides for its user.

**Test.** `test_an_unmute_makes_nothing_live`.

**Cost.** After an unmute the user must switch on again, and choose a share again.
