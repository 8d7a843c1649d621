# Last week's requests and microphone enter this week's meeting

**Found** by tests from outside, with a program and with a tab.

**How it showed.** A `delete_chat` and an `end` that had waited under a shut lid wiped and ended the next meeting. A tab that slept through `end` joined the next by itself, and was heard there.

**Cause.** A dropped run rejoined before it had read the log, with its requests' numbers still in turn and its devices as they were.

**Fix.** The ledger refuses the join of a run whose meeting is over, unless the join names that end. So the run must first apply it. After `end` it then leaves. Otherwise it refuses its waiting
requests, and the session switches its devices off. Its join skips their numbers, so no late copy takes effect. The end also counts as a mute that the run must show it has obeyed, so the root drops what it sent earlier.

Chat that was written after waking is kept, under new numbers. Orders never are, since their author has not seen the people on whom they would fall.

**Tests.** `BetweenMeetings.RequestsThatWaitedUnderAShutLidAreRefused`, `ALoneHostsUnsentLineStaysOutOfTheMeetingThatItBegins` and `SomeoneWhoSleptThroughTheEndIsNeitherSeenNorHeardInTheNext`. All failed before.

**Cost.** Someone who was alone and offline for 30 s must switch on and send again. Knocks and joins have one more field.
