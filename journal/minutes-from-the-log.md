# Minutes from the stored log

Minutes must outlast a reload, and be within reach of someone who can no longer join. Three designs were weighed by reading, and a tab uses the last. `lanternhall-meet` sees only the public library, and uses the second.

1. **Store the minutes beside the log.** This would keep unsaved lines too. But it is a second copy of all chat, which a deletion must find, and each run repeats events that it would have to sift out.
2. **Hold the stored snapshot back** at the meeting's start, so that each run tells of all its events again. That is one line. But every join would pour whole meetings into the page, and someone who is locked out would get none.
3. **Read the log with no call.** A tab's storage already has every entry that it was sent. It lacked only the snapshot that it began from, since each later one replaced it.

So `KeptMember` keeps the snapshot that follows each gap, and `Replay` runs a ledger from there. The preview reads the whole log. A run that joins reads as far as its latest snapshot, and the call tells it the rest. Both feed the same `MinuteBook`.

A log from 0.5.0 is read from its beginning if it has one, and otherwise from its latest snapshot. Its minutes then say that they lack the start.

A first guess was that a member attended the meetings in which it has a join. Under the rules of 0.5.0, one who had only closed the tab came back with no event, and was handed the wrong meeting's minutes. The replay now names such members.

The last entries of a closed tab may never have been committed. The minutes keep them, below a line that says so.

A log that is set aside after a fork may hold the only minutes of a meeting. The preview first left those out, which a test from outside found. It now reads them too (`AreOfferedFromALogThatWasSetAside`).
