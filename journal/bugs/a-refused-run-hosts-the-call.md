# A run that was refused had first hosted the call

**Found by** a test from outside.

**How it showed.** A former member with no grant was refused at an empty call, and then had all later meetings in his folder. A bot that was restarted with an expired grant kept the chair out. A phone that tried every 15 s never got in, since each try began the wait for the dead laptop again.

**Cause.** A run was judged only at a host's door. In an empty call it stored the log and was elected, and only then knocked at its own.

**Fix.** A candidate judges itself on the keeper's log before it stands, with the Doorkeeper that a host uses. A run whose grant the log would refuse keeps what it has read in memory only.

**Tests.** `test_a_refused_former_member_stores_nothing`, `People.ARunThatWillBeRefusedNeverStandsForHost` and `People.TheirSecondDeviceGetsInAlthoughItKeepsTrying…`.

**Cost.** The first to come to an empty call needs one more round trip, and a newcomer reads the snapshot twice. A former member who runs release 0.6.0, or altered software, still reads from the servers until the account is banned.
