# A long reading from the keeper never ends

**Found by** a test from outside, of guests who return on thin lines.

**How it showed.** Two guests who had missed 900 kB of chat came first to a meeting, on 2 Mbit/s, and had no host after 92 s. One guest whose
reading took over 30 s never got in, and was advised to delete his events.

**Cause.** Each reading began at the last entry known to be committed, so it brought everything again. A candidate reads after it has its votes, and
in that time its rival took a higher term. Any other reading was given up after 30 s, however well it went.

**Fix.** A reading goes on from the end of this run's last one, less one entry. If that entry differs, the earlier reading came from a server's uncommitted
tail, and the next begins at what is committed. The 30 s now count from the last entry that came, and meanwhile the member says that it is reading.

**Test.** `SlowReading`, under both councils.

**Cost.** None. Each of two such candidates still reads once, and one term is wasted.
