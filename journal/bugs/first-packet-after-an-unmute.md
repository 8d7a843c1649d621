# A test lost the first packet after an unmute

**Found by** CI. `Library.AfterAMuteNothingIsSentUntilTheApplicationSwitchesOnAgain` failed in about one run of 100 on three busy cores.

**Cause.** A trace of three failures showed the same order. The speaker applied its unmute, switched on and sent one packet, all within a millisecond. The root was still waiting for its own disk, and had applied neither the mute nor the unmute. It obeyed the waiting mute, and dropped the packet.

**Verdict.** The product is right. The others enforce a mute, so nobody may take the speaker's word that it has ended. A speaker that switches on by program at the instant of its unmute loses what it says until each listener has applied that unmute too.

**Fix.** The test waits until the listener has applied the unmute. That also makes it stricter, since the packets that must stay behind the switch can no longer be dropped by the listener.
