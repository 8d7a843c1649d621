# A server's restart ends a live meeting, or prolongs a dead one

**Found** by tests from outside, of restarts.

**How it showed.** A server that restarted with the host began a new meeting and hid the chat, even as one of three. One that restarted between meetings carried the last one's mutes and limits into the next.

**Cause.** A server kept its hosts' silence only in memory, so after a start every call looked long over. The host then marked an end that hid the chat but spared the orders, which was half wrong in either case.

**Fix.** A record gains a row when its host is first heard, and one when it falls silent. While any host is heard, the server writes its calendar every 2 s, so the end of its run dates the rest. A mark now always ends the meeting.

**Not taken.** A list of live calls beside the calendar would be written with every commit. Saving each live record's head would cost up to 40 KB a call.

**Tests.** `BetweenMeetings.ServersThatRestartWithTheHostEndNoMeeting` and `ServersThatWereDownForLongProlongNoMeeting`, which failed before.

**Cost.** Two small rows for each meeting, and a sync every 2 s on a server whose live calls are all idle.
