# A host who was kicked in an outage drops the stand-in who kicked it

**Found by** a test from outside, of long outages.

**How it showed.** When the server came back, the target went on hosting, dropped the stand-in, and became the stand-in itself.

**Cause.** Members ignore someone whose kick waits, so to that host they were all silent. Only an appointed moderator may overrule a host at the keeper.

**Fix.** The target is sent the signed kick. It steps down, objects to no candidate, and stands only after the keeper has answered for 5 s. An altered program can still be overruled or outvoted, as before.

**Cost.** If the target is the only one left, it hosts 5 s later.

**Tests.** `AfterAnOutage.AHostWhomTheStandInKickedMeanwhileHostsNoMore`.
