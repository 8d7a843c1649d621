# A newcomer missed a moving screen's keyframe after a withdrawal (open in part)

**Found by** independent testing of the fix for [a withdrawn window](newcomer-gets-a-withdrawn-window.md), which caused it. Each form needs an encoder that ignores requests.

| how it showed | cause | state |
| --- | --- | --- |
| A screen was switched off and on and made a keyframe. About one newcomer in twelve did not get it | The lineup had only a flag, so a relay barred all that it held at each plan. The keyframe outran the lineup that cleared the flag | Fixed for plain screens |
| An encoder said BYE after its successor's keyframe, and had sent nothing since that keyframe | Every BYE withdrew everything | Fixed for plain screens |
| The same, but both encoders sent frames after that keyframe | The withdrawn packets lie among the others, and relays do not read RTP | Open |

**Fix.** The sender names the first packet that is not withdrawn, and relays bar only what is before it. A BYE that takes nothing out of the kept screen withdraws only what came before its keyframe.

**Tests.** `MovingScreen.ANewcomerGetsTheFirstKeyframeSinceItWasSwitchedOnAgain` and `.ANewcomerGetsTheKeyframeOfAnEncoderThatFollowedOneThatEnded`.

**Cost.** The lineup has changed on the wire. It is no longer, as such a screen has one rate and not six.

**Still open.** After two encoders have overlapped, a newcomer waits for the next keyframe, or for the screen to stand still.
`MovingScreen.KnownIssueANewcomerGetsTheKeyframeOfAnEncoderThatOverlappedOneThatEnded` is expected to fail. Three ways were weighed, and the second was tried:

- Ending the withdrawal at the successor's keyframe would give newcomers the ended encoder's frames from the overlap. A wait is the lesser harm.
- Repeating the sifted screen while it moves would send up to 5 s of video to every viewer at once, ahead of the live frames. Its last frames would also be in doubt, which holds a repeat back.
  At 30 frames a second the newcomer got its keyframe with 2 and 20 ms of delay at the presenter, and not with 40 or 80. The checker also found `wrong_media` in
  `StillScreen.WhoeverJoinsJustAfterOneOfTwoEncodersHasEndedGetsNothingOfIt`. So it was undone.
- A mark on each packet that names its encoder would let relays skip the withdrawn ones, and listeners would have to take those gaps for no loss. This is the one to try.

A layered screen numbers each lane apart, and a lineup has no room for six numbers. It keeps the flag, and so by reading the first two forms. No test shows that.
