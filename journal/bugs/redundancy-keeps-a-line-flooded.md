# A line stayed flooded after the cause had gone

**Found by** the random search, and then by independent testing on real processes.

**How it showed.** Four housemates on 780 kbit/s hear six voices for half a minute, which do not fit. Five stop. The
call goes on sending the house over twice what its line carries, chat stops, and the house says `disconnected`. The same
happened to twelve members behind one link that was squeezed for 3 s.

**Cause.** Loss made the call send more than it does in calm, so an overload fed itself.

- A full buffer's delay stands still, so after 15 s it counted as part of the path, and its loss as random. That switched
  on up to six copies of each audio packet.
- Behind a crowd only the uplink counted as congested. The copies that ride inside later packets asked only the path.
- Each loss was reported four times, through the queue that had caused it. In one story control went from about 300 to
  1,400 kbit/s on a link of 4,600.
- Audio was resent until it was 900 ms old, though it cannot be played after 400.

**Fix.** Under overload the call now sends less than in calm. `OverflowWatch` remembers that a path's delay grew as a
queue, and holds redundancy back while loss lasts behind it. A crowd makes every path congested, and makes reports few.
Late audio is not resent into a queue. A feed that is short of room puts several voices in one datagram, whose headers
were 40% of the bytes, and [leaves out silence](silence-crowds-out-the-talker.md).

**What failed.** Holding back redundancy and silence cured the shared link only while three of its four microphones were
silent. With four voices, two seeds of three stayed flooded. The other four changes went in together, so what each
gains by itself is not known.

These changes tipped `MediaUplink.AHostBehindAPolicerFindsWhatItCarries`, which read 6,117 on a link of 6,000. Where
some loss counted as random, a cut took the delivered rate with no margin. It now keeps the usual 8%.

**Left.** Behind a crowd that loses over half, members still cut their own rates and move children, which helps nobody.
The same signs come from a cap on every uplink at once, where it is right.

**Tests.** `Overload` in `tests/stories/overload_test.cpp`, all nine of which failed before.

**Cost.** A path that really loses over 30% at random gets resends only. On a short feed, audio waits up to 18 ms more.
