# A valid move was refused as "below this peer"

**Found by** independent testing of [the fix for a crowd](crowd-waits-for-a-candidate-that-moves.md), which caused it.

**How it showed.** With moves made back to back, about one in 300 was refused with "the new parent is below this peer in the tree", though it was not.

**Cause.** The new parent had just moved, and looked up its own new parent on a map that was a move behind. The asker allows for its own map being late, but took this refusal as final.

**Fix.** The asker tries once more, 500 ms later. Meanwhile it stands in nobody's way, so of two who ask for each other one still wins.

**What failed.** Trying again after any such refusal made `AMemberThatRescuesTheHubHoldsUpNoOtherMove` fail. At the commit the refusal is true, and it is still given at once.

**Test.** `HastyMoves`, 1,000 moves, failed at the 39th.

**Cost.** Of two crossing moves, the loser hears 500 ms later.
