# On long paths, a join just after a lone server's start is slow (open)

**Found by** the simulator.

**How it shows.** The server is 0.7 s away for a round trip, and members are 1.4 s from each other. The host dies while the server is down. A newcomer who comes as it starts has a parent after 7.3 to 11.9 s, and says `disconnected` meanwhile. If the server stays up, that takes 4.4 s.

**Cause.** The server elects nobody for 4 s, members must be listed again before the newcomer finds them, and the winner may then hand over to the root.

**Tried.** A server that can prove its disk whole could skip its wait. With no wait at all, the same 20 seeds took 6.8 to 10.2 s, and in five the newcomer won the election before it had met anyone. So the wait stays.

**Test.** `KnownIssue.ALoneServerThatRestartsFarAwayLetsANewcomerInWithinSixSeconds`.
