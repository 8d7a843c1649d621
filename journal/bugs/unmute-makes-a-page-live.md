# An unmute made a page's devices live without its user's say

**Found by** reading the manual against the promises: it was listed as a limit.

**How it showed.** A muted user, who knew that nobody could hear them, was heard and seen the moment that a moderator unmuted them.

**Cause.** A mute stopped the packets and left the switches on.

**Fix.** A mute switches microphone, camera and screen off, and they cannot be switched on until it is lifted. The program does
it, so it holds with a page that is busy or closed. The page follows a count of mutes.

At first I followed only whether the member is muted now. Independent testing showed that a mute and its unmute, applied together
after an outage, then switched nothing off. The program follows the order itself too, once this run has been connected.

`lanternhall` and the library are as they were. Their media comes from an application, which sees the mute and decides for its user.

**Tests.** `test_an_unmute_makes_nothing_live` and `test_a_mute_that_comes_together_with_its_unmute_switches_off_too`.

**Cost.** After an unmute the user must switch on again, and choose a share again.
