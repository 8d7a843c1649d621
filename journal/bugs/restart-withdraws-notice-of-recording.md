# A restart withdraws a notice of recording with no event

**Found by** a test from outside, of recorders.

**How it showed.** A program that followed the log believed that its notice stood, while nobody was shown it.

**Cause.** A new run cleared the notice, and a quick restart has no event.

**Fix.** That join now gives a `recording` event with `off`.

**Cost.** None.

**Tests.** `NoticeOfRecording.IsWithdrawnByARestartOnlyWithAnEvent`.
