# Firefox stayed on "Reconnecting…"

**Found by** independent testing of the page.

**Cause.** Both of its connections stayed in the ICE state "new": it paired none of its candidates with the program's one,
on 127.0.0.1. Setting `media.peerconnection.ice.loopback` changed nothing.

**Fix.** For an offer that Firefox signed, the program listens on the machine's other addresses, and answers once it has
gathered them all. Codecs and sizes needed no change. Other browsers stay on loopback, which shows no port to the network.

**Test.** `test_firefox_meets_chromium`.
