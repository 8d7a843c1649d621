# A pair went on without the events of a brief visitor

**Found by** independent testing of the log.

**How it showed.** Host and companion lost each other. A visitor joined the host, had a line acknowledged, and left. The host came back
on an old folder, and the companion vouched that nobody else had been there.

**Cause.** The companion "kept watch" by looking at the rendezvous, which shows three members and only now and then. Two tests that
demanded a wait here had been changed to pause the companion when the watch was added.

**Fix.** The watch is gone. With [going on only by election](early-leaver-drops-acknowledged-events.md), only a pair's last writer may count disks.

**Tests.** `ForgetfulHost.TheLineOfAVisitorWhomTheCompanionNeverSawIsKept`. The pauses are out of the older tests again.

**Cost.** A pair whose host has lost its folder is over, even if the companion stayed up.
