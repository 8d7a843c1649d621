# A member whose kick lapsed was told that fresh chat was forgotten

**Found by** the simulator: `lanternhall search --meetings --seed 99103 --call 945`.

**How it showed.** A member restarted in an outage, and a kick of it then waited until its author left. As the servers returned, it stored a new line without its text, and said `forgotten`.

**Cause.** While its kick waits, a member takes no part in elections, and the election was left in the middle of a read. `Reentry` then read the keeper's log without text, and the election later took those entries for its own.

**Fix.** Such a member gives up its read.

**Test.** `Search.AMemberWhoseKickLapsesIsGivenTheTextOfItsChat`, which replays that call. No story shows it yet.

**Cost.** None that is known.
