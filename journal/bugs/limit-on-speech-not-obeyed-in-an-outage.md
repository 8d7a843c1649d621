# A limit on speech was not obeyed in an outage

**Found by** a test from outside.

**How it showed.** With the server down, "only moderators may speak" was neither obeyed nor refused, and the guest was heard until the server was back.

**Cause.** Members applied waiting orders to a copy of the ledger, but read only mutes and kicks from that copy.

**Fix.** They also read from it who may speak and who may share a screen. That covers the floor too.

**Cost.** A limit that has waited and then lapses is answered `unknown`, since it has switched devices off.

**Test.** `LateOrders.ALimitOnSpeechAndAFloorAreObeyedWhileTheyWait`.
