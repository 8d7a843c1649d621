# A replaced host of two went on hosting

**Found by** independent testing of identities on real processes.

**How it showed.** The host of two moved to a second device and left the program running on the first. With no network fault, both
devices then admitted newcomers and acknowledged events.

**Cause.** The guest's links buried the first run as soon as the second answered a probe, and told the first so. That only set a
flag for `why`. To its log, the guest had gone silent, so it took the only seat and went on.

**Fix.** Links no longer bury a run that is alive ([how](links-chose-between-two-runs.md)). The second device can only knock, and the
guest passes that on to the host, since two runs of one member have no link. The host treats it like its own kick, and hands over. The new host
takes away the first device's seat, and only then logs the join, which stops the first device. No voter is lost on the way, which
also keeps a call of three going when another voter has just died.

**Rejected.** Letting the host log its own replacement is simpler, but leaves a pair with a dead host, which nobody can succeed.

**Tests.** `SecondDevice/Moving.EndsTheFirstDeviceWithTheCauseAndTheCallGoesOn` and
`SecondDevice.DoesNotCostTheMajorityWhileAnotherVoterIsGone`.

**Cost.** A host's second device gets in after a change of host, and not at once. A host that is alone has nobody to hand over to, so its
second device waits until someone else joins. It used to say that the call had ended, and now names the other process
(`SecondDevice.OfAHostThatIsAloneSaysWhyItWaitsAndGetsInWithTheFirstGuest`).
