# Two tests of a page's handshake failed on a busy machine

**Found by** the full checks, at a load of 140.

**Cause.** OpenSSL's repeat timer runs on real time. A stall of 100 ms in the first exchange made it repeat a flight, and the handshake then needed another repeat. The fake page never made one. A sleep at either of two places showed that every time.

**Fix.** The fake page repeats until it has its keys, as a browser does. The program already did. With sleeps at eight sets of places, the tests then passed.
