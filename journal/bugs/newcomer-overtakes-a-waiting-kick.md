# A newcomer was admitted ahead of a waiting kick

**Found by** a test from outside.

**How it showed.** As an outage began, a guest left and the chair kicked a pest, who opened the link again under a new identity. The log then read leave, join, kick, so he was in.

**Cause.** A kick waits until no join or leave is uncommitted, but the host went on logging joins meanwhile.

**Fix.** A host answers no newcomer while it holds a lasting order, or has just had to put off a kick or a new invite.

**Cost.** A join that crosses such an order takes up to a second longer.

**Test.** `AKickThatWaitsBehindALeave.IsNotPassedByANewcomer`.
