# A pledge to a partner whose disk fails stops calls

**Found by** a test from outside, of the first build with pledges.

**How it showed.** One server's syncs failed. Another was stopped and started, and never answered again.

**Cause.** It pledged to whichever partner was heard first. The sick one could neither store that nor release it. A crash and a slow reboot led to the same.

**Fix.** A partner syncs a batch before it offers to take a pledge.

**Test.** `SickServer.LetsAnotherReboot`.

**Cost.** A pledge takes one sync longer.
