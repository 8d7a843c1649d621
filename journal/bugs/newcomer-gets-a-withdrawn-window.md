# A newcomer was sent a window that a BYE had withdrawn

**Found by** independent testing of screens.

**How it showed.** A presenter started a second encoder beside the first, and ended the first with a BYE. Someone who joined 20 s later got all of the first one's packets too.

**Cause.** The sender keeps a still screen as one run of packets, and [the BYE no longer cleared it](previous-screen-comes-back.md) if another encoder went on.

**Fix.** Such a BYE takes its stream's packets out, and the rest is kept from its own keyframe on. At first that missed a stream which had stood still for over a second.

Listeners were not told of the BYE either, so running players changed to a second encoder that had ended, if it was heard last. A note among the screen's
packets now tells them, and no application gets it.

**Tests.** `ScreenPath.PlayersDoNotChangeToASecondEncoderThatHasSaidGoodbye` and `test_a_newcomer_gets_nothing_of_an_encoder_that_said_bye_beside_another`.

**Cost.** None.

**A second form.** Relays hold video for 5 s from its keyframe, and gave that to whoever joined so soon. They do not read RTP, so the lineup now says that some of a screen
has been withdrawn since its last keyframe, and they start nobody on what they hold of it. A screen that is switched off and on again says so too. Such a newcomer waits for
a keyframe, or for the screen to stand still, as a later one does. The lineup has changed on the wire.
`StillScreen.WhoeverJoinsJustAfterOneOfTwoEncodersHasEndedGetsNothingOfIt` shows it. That fix [barred too much](newcomer-misses-a-keyframe-after-a-withdrawal.md).
