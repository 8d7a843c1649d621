# A reopening stored expired chat again

**Found by** a test from outside, of restores.

**How it showed.** A server with `--keep-chat-days` lost its disk. The reopener sent it every line that she held, and it served them for a whole new period.

**Cause.** The server dated a line by when it stored it, and lost those dates with its disk.

**Fix.** An opening gives each line's date from the log. The server counts its age by the earlier of its own date and the reopener's, and stores no text that has expired.

That alone would let one host with a slow clock have fresh chat erased. So the server tells a host how far behind its date is, and the host logs that in each term and meeting, for a later reopener to add. A line with no such check counts from the next that has one. The first version trusted those dates, and a test from outside had it erase fresh chat.

**Test.** `ChatThatIsStoredAgain.*`.

**Cost.** At such a server, an opening takes a datagram for each minute that has chat. Chat of 0.5.0, or from before the server had a limit, can stay for a whole period after the first check.

**Tried for that.** Hosts logged the check at servers with no limit too. That made `AReopeningStoresNoOldChatWhoseDateWasNeverChecked` pass, and was not kept. It adds an entry to every term and meeting of every call, and two fault tests of the log then failed: `BusyChat.LastingOverloadLowersWhatTheLogSendsAndStopsNoEvent` by 1%, and seed 467 of `RandomFaults.BreakNoPromiseWhileTheKeeperFailsToo`, where the voters elected nobody. That was not traced. Chat of 0.5.0 cannot be helped so: an old line and one from a host with a slow clock leave the same log, and the second must not be erased.

**Since 0.6.** [Proven time](../proven-time.md) has replaced this fix.
