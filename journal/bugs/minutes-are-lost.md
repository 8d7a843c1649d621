# Minutes are lost, or run two meetings together

**Found** by a test from outside, in real browsers.

**How it showed.** A reload cut them to 187 lines of 331. A shut lid, "Join again" and a reload of the last screen emptied them. If people had only closed their tabs, the next meeting's minutes held the last one's private chat.

**Cause.** They lived in memory, and a new run tells only of the events after its latest snapshot. They also doubted the log's mark of a new meeting, and guessed by two timers.

**Fix.** The mark alone begins new minutes. A tab [reads them from its stored log](../minutes-from-the-log.md), in the preview too, and keeps those of every meeting that it attended. `lanternhall-meet` has its next run told those events again, by `Call::keep_events_after`.

**What is left.** `lanternhall-meet` offers minutes only once it is in the call. Lines that were never saved are in no log, so a reload drops them.

**Tests.** `MinutesOfTabs`, `test_the_programs_next_run_has_the_whole_minutes` and `test_minutes_outlast_a_reload_the_last_screen_and_joining_again`.

**Cost.** One more snapshot in the browser's storage, and a pass over the stored log in the preview and at Join. The program holds up to 50,000 events in memory, and goes through them at its start.
