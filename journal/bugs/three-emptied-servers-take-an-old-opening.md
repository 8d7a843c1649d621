# Three emptied servers took the founder's old certificate

**Found by** a test from outside, of restores.

**How it showed.** All three servers lost their logs and kept their key. A founder who had been deposed during a nap woke, and had lines acknowledged at indexes that the same history had used for a kick and chat. A founder who had hosted all along, for over 32 items, never reopened and was not told to.

**Cause.** The certificate of an opening builds on no log. An empty lone server refuses an old one by its new era, but three empty ones have era 0 again.

**Fix.** One of three that has no log of a call takes such a certificate only if a vote names a run on its own disk. Otherwise it says that it is behind, until it has copied the call from a partner. If no partner has it, the host gives way after 2 s, as any other host does, and reopens.

**Weighed, and not built.** Three empty servers could agree on a fresh era. Every new set would then have one, and a lone server's store that is older could no longer be told from a partner's.

**Tests.** `EmptiedServers.*`. **Cost.** A server that was down as a call was created follows it up to 500 ms later. An append to a server that is behind carries the certificate.
