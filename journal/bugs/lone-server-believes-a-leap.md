# A lone server whose date stayed ahead hid, then erased fresh chat

**Found by** a test from outside, of clocks.

**How it showed.** A server started 60 days ahead. After 12 s it told guests that fresh chat was `forgotten`, and after 100 s it erased it.

**Cause.** It waited only for NTP, though every request brings a member's date.

**Fix.** `Witnesses` keeps the clocks of the last 32 listed members to call. One whose date is from long before the stop is wrong in either case, and does not count.

It erases by as much of a stop as half of them have borne out for 100 s, and by none of it while nobody has called. It withholds by the whole stop, less what a majority of them and itself deny.

A doubt can now last, so it covers only the lines from before the stop. Otherwise one leap of ten years would again end all expiry. `records --remove` needs no witness, and fails if callers or partners still disagree after 110 s. It used to wait for partners without end.

**A test from outside broke the first version twice.** Callers judged the whole stop, so a server that was a day ahead after 60 true days handed out expired chat. And any step back during a doubt was taken for the end of a leap, so putting that step right later counted as a stop, and erased fresh chat. Now only a step within 100 s of the stop, or during a dispute, ends a leap.

**What is left.** One member against the server is a tie: a machine with no clock battery wakes with the date at which it stopped. The server then keeps its promise of expiry, and that member is told `forgotten`, but the text stays for the others. A server that is short of room erases without a witness, since nothing else makes room. A member on the server's own machine confirms its date, unless two others call.

**Tests.** `Leap.*`, of which four are expected failures.

**Cost.** After a true stop, a lone server keeps expired text on its disk until a member calls, or until its running time alone has expired it. Two members with slow clocks can read, and keep stored, chat that expired in that stop. While its date stays ahead, or if that is set between two runs, a later true stop may not count, so chat can be read for as much longer. A cure would store which stop was disputed.

**One slow first caller.** A test from outside, of that fix, found that a first caller whose date was five days behind kept expired chat on the disk, whoever came later. The largest dispute was never forgotten. What stays in doubt is now weighed anew for another 100 s: `Leap.ATrueStopCountsWholeThoughItsFirstCallerIsSlow`.

**Since 0.6.** [Proven time](../proven-time.md) has replaced this fix.
