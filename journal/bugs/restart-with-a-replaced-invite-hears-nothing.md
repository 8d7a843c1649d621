# One who missed a new invite hears nothing after a restart in an outage

**Found by** a test from outside, of outages.

**How it showed.** It stayed alone until the servers were back.

**Cause.** Only the rendezvous was searched under retired invites. Greetings were sealed under the newest.

**Fix.** A member on the roster is greeted under the invite that its card names. A greeting under a retired invite counts if the log owes its sender the new one.

**Tests.** `RestartInAnOutage.OneWhoMissedANewInviteHearsTheCall`.

**Cost.** A greeting that cannot be read is tried under each retired invite.
