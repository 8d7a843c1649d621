# An old mute switches a microphone off again

**Found** by tests from outside, with a tab and with a program.

**How it showed.** Someone switched the microphone on and joined. A mute or `mute_all` of long ago then switched it off.

**Cause.** A switch was dated by the last event that the run had announced, which before its join is none. So every replayed order looked newer.

**Fix.** Switching on before the join outranks the orders that the run goes through before it may send. A full mute that still stands is obeyed as ever.

**Test.** `test_an_old_order_does_not_undo_a_switch_from_before_the_join`.

**Cost.** A mute of the microphone that is given between the switch and the join is outranked too.
