# An order that waits has two different effects

**Found by** a test from outside, of long outages.

**How it showed.** A kicked guest heard everything 6 s after the moderator had gone, while the others were told that he was held back. A mute could not be lifted once the host had left, or behind a kick that the host held back. A line from an outage's first seconds was stored ahead of the kick that it followed. One mistyped name stopped every later mute of a microphone.

**Cause.** An order lived in its author's repeats, which lapsed, and in some members' uncommitted logs, which stopped only its target's media and which only a host could add to. Microphone mutes need a number, and nothing was numbered behind an unknown name.

**Fix.** `WaitingOrders` alone says which orders are obeyed, from both sources ([the design](../outages.md)). Chat is held behind any waiting kick. With no host, a name that the neighbours do not know either is refused.

**Cost.** All chat waits for a kick that is on its way. If its author is gone when the servers return, that can last 6 s.

**Tests.** `InAnOutageWhoseModerator.HerKickStillHolds`, `InAnOutage.AMuteIsLifted*`, `.AKickIsLifted*`, `.AModeratorLifts*`, `.AMistypedName*` and `AfterAnOutage.NoLineThatFollowed*`.
