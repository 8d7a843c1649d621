# Talk from behind a switch is sent if the program stalls as it is switched off (open)

**Found by** independent testing on real processes. Release 0.4.0 does the same.

**How it showed.** The program is stopped for 150 ms. Meanwhile its application writes a `devices` request that switches the
microphone off, sends six packets of audio, and switches it on again. Over five such stalls another member heard 18 of the 30
packets. With no stall it heard none. Nor was anything heard when the first request had been `acked` before the stall.

**Cause.** By reading, `Input` in `src/console/input.h` reads stdin on a thread and posts each chunk to the loop, while the loop reads
the RTP ports itself. After a stall the loop can empty the ports before the request reaches it, and the switch is then still on.

**Not changed.** The ports would have to wait while stdin is readable or a chunk is on its way, without starving under a flood of
requests. That has not been tried. Until then, an application can wait for `acked` before it treats the microphone as off.

**Test.** There is none, since it needs a real process and depends on which thread runs first.
