# Two figures of the rendezvous misled

**Found by** independent testing of the metrics.

**How it showed.** An idle server reported ended calls for good, and one refused call counted 15 times in 10 s.

**Cause.** Calls expired only when a datagram came, and each retry counted.

**Fix.** A scrape expires calls first. Refused calls are remembered, up to 16,384, and count once.

**Test.** `Rendezvous.CountsARefusedCallOnceAndAnEndedOneNoLonger`.

**Cost.** Up to about 1 MB at a full server.
