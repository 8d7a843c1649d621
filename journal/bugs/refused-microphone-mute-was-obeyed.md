# A microphone mute is obeyed, and then refused

**Found by** a test from outside, of random calls.

**How it showed.** In an outage the chair sent `end`, which waited, and then muted a microphone. That went off at once, and stayed off for the next meeting. Yet the mute was `refused`, since the end came before it.

**Cause.** A microphone mute that waits is obeyed ahead of the log, and only its target can undo that. Its answer went by the log alone.

**Fix.** Once its author has spread it, any refusal of it is `unknown`, and says why.

**Not taken.** Holding back what follows a waiting `end` would leave the chair without that order for the whole outage, and would miss another moderator's `end`. Switching the microphone on again would send what its owner takes to be private.

**Cost.** The checker allows this one `unknown` under a working host. It still demands that the mute is in no log.

**Test.** `ServerDown.AMicrophoneMuteThatIsObeyedIsNotRefusedBehindAnEnd`.
