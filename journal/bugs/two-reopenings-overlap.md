# Two reopenings that overlapped were both acknowledged

**Found by** a test from outside, of recorded calls, once.

**How it showed.** A second `reopen` unseated the host that the first had just made, and began another history. It followed the first, so nothing was lost.

**Cause.** The keeper asks no host before it votes to reopen. A slow ballot, or one that was raised after a refusal, rested on a look from before the other's opening.

**Fix.** The ballot names the history that its author examined, and a keeper with a later one refuses it. If that history has a live host, the request is refused. Otherwise its author stands again.

**Test.** `TwoModeratorsWhoReopenAtOnce.BeginOneHistory`.

**Cost.** Eight bytes in a reopening's ballot.
