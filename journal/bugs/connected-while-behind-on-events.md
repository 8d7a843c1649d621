# `connected` while ever further behind on events

**Found** by the random search, and shown on real processes by independent testing: a member on 500 kbit/s, in a call
where others paste a megabyte of chat, said `connected` 12 s behind the host.

**Cause.** Any progress in the log counted as word of a host, however far ahead that host was.

**Fix.** Each word of the host names how far the log was committed. It counts for the state only once this peer has
applied that far, and then with its own date. A relay passes on that date too, or its children would take the relay's
short log for the whole. Such a member says `disconnected`, and that it is behind.

The older date, "a host can acknowledge", stays for the roll call and for passing requests on. A slow member must not
conclude that the call has no host.

**Test.** `LateEvents.AreNoConnectionThoughSomeKeepComing`.

**Cost.** None in traffic. A newcomer that takes over 5 s to catch up says `disconnected` meanwhile, not `joining`.
