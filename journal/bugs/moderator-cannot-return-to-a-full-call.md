# A moderator could not return to a full call

**Found by** independent reading of the log's code. A test then showed it.

**How it showed.** A moderator left or was dropped, the call filled, and the one person who could make room was refused with "the call is full".

**Cause.** The limit of 150 made no exception.

**Fix.** Five more places are open to moderators. The host marks such a join, since the limit is part of the verdict, and an unmarked join in a stored log must be refused as before.

**Test.** `FullCall.LetsAModeratorBackInAndNoGuest`.

**Cost.** A byte in a moderator's join. A call may have 155 members, within the 160 that every table is sized for.
