# A screen that was shared during a mute never appeared, and a BYE did not end a lone one

**Found by** independent testing of screens, with a scripted encoder and with ffmpeg.

**How it showed.** A muted member began to share a slide, and after the unmute nobody got it. And ffmpeg's closing BYE
ended a share only if the member's microphone was running too.

**Cause.** Both waited for a packet that the peer had itself shut out. A muted screen's packets were dropped before the
peer knew that it had a screen, and the keyframe was to be asked for at the next packet. The RTCP port, to which ffmpeg sends its BYE,
was opened only once there were two streams to align.

**Fix.** Under a mute the sender keeps its screen's picture, and offers it as still after the unmute. A screen that is switched
off keeps nothing, since that may be what its user wants hidden, so its encoder is asked for a keyframe when it is switched on.
A screen's RTCP port opens at its first packet. A BYE there may be read before its stream's last packets, so those that
follow within 100 ms do not begin a new share; RFC 3550, section 6.2.1, warns of such stragglers. I first applied that to every BYE,
and an existing test showed it wrong: on one socket the order is the encoder's, and what follows is meant.

**Tests.** `StillScreen.OneThatIsSharedDuringAMuteComesWithTheUnmute`, `OneThatIsSwitchedOnAgainIsAskedOfItsEncoderAndNotRepeated`,
`test_no_player_gets_it_after_it_was_withdrawn[bye]` and `test_packets_that_are_read_after_their_bye_begin_no_new_share`.

**Cost.** The port after an even `--screen-in` is taken, if it is free, even when the screen is the only stream.
