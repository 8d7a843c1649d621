# A share that began in a stall, after a BYE and a switch off and on, stayed blank

**Found by** independent testing of the fix for [a second share in a stall](second-share-in-a-stall-stays-blank.md).

**How it showed.** The encoder says BYE, and the screen is switched off and on. Seconds later a new share begins during a stall of 1 s, and viewers get none of it.

**Cause.** After a BYE the first packet, however much later, passed for the switch, and so the backlog counted as from behind it.

**Fix.** [Each packet is judged by when it was taken in](frames-of-a-short-stall-are-sent.md), against the time of the switch itself.

**Test.** `test_a_share_that_follows_a_bye_and_a_switch_off_and_on_is_seen`, which fails on b559ea9.

**Cost.** None beyond that change's.
