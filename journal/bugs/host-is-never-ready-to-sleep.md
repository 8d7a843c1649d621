# In an outage the host is never ready to sleep

**Found by** a test from outside, of long outages.

**How it showed.** `ready_to_sleep` did not come, though the host fed nobody.

**Cause.** It waited to hand its role over, which needs the servers.

**Fix.** A host that has stored nothing for 5 s for want of the servers counts as released.

**Cost.** None.

**Tests.** `InAnOutage.TheHostGetsReadyToSleep`.
