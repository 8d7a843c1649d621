# Two pages took turns at waiting for each other

**Seen.** In call `on-the-move:0` of `scenarios/real-calls.toml` with seed 61, four phones had no timely sound for 6 s after the host died. The talker
never connected to the new root, so its sound went through its parent, and took 195 ms to reach the root.

**Wrong guess.** The checker named a relay whose uplink was full, and the late members kept changing their parents, so we first read the code that
chooses a parent. The packets showed something else. For 33 s, one end of that pair sent connection checks for 5 s, then the other end did, and never both.

**Cause.** A page ignored every ticket whose number it had seen before. Say that Bo takes Ada's ticket, and gives that attempt up before Ada has heard of it.
Ada then pairs her same connection with Bo's next attempt, and tells him so in a ticket with the old number, which he ignores. She gives up after 5 s, while he waits for
10 s. Her next attempt meets his waiting one in the same way, with the roles exchanged. The real page and the simulator's model of it both had this rule.

**Fix.** A ticket with the newest number is taken again if it answers the attempt that is waiting. The two in that call now connect at their first try.

**Test.** `TwoPages.ConnectAtOnceThoughOneHasGivenUpAnAttemptThatTheOtherNeverSaw` fails without the fix. The older test with lost tickets allowed 40 s, which hid this.
