# A renamed guest escaped every order

**Found by** independent testing of moderation on real processes. The refusal of orders whose name has passed on caused it.

**How it showed.** Sam came back as max and left, and another max came and went. A mute or kick of sam was then refused for good, though nobody else had been sam.

**Cause.** An event gave its target's latest name, so every order for a member whose latest name had passed on was refused, also one that was not delayed.

**Fix.** An order says when it is aimed through a former name, and carries that name. It then takes effect, and its event gives the former name, so that nobody reads it as one about the other max.

**Test.** `Aiming.ReachesARenamedGuestWhoseNewNameHasPassedOn`.

**Cost.** None. It uses a flag that orders already had.
