# Talk from behind a switch is sent if the program stalls as it is switched off

**Found by** independent testing on real processes. Release 0.4.0 does the same.

**How it showed.** The program is stopped for 150 ms. Meanwhile its application writes a `devices` request that switches the
microphone off, sends six packets of audio, and switches it on again. Over five such stalls another member heard 18 of the 30
packets. With no stall it heard none. Nor was anything heard when the first request had been `acked` before the stall.

**Cause.** By reading, `Input` in `src/console/input.h` reads stdin on a thread and posts each chunk to the loop, while the loop reads
the RTP ports itself. After a stall the loop can empty the ports before the request reaches it, and the switch is then still on.

**Fix.** Before a packet is sent, `Input::catch_up_to` handles whatever stdin holds, unless it has done so since that packet arrived. That costs one `ioctl`
for each batch of packets. It stops after a pipe's 64 kB, so a flood of requests still takes turns with media.

**Test.** `test_a_switch_that_is_read_after_a_stall_holds_for_what_came_behind_it`.
