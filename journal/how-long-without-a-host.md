# How a server knows how long a call has had no host

Too low a count gives a stranger an ended meeting's chat. Too high a count hides a live meeting's chat, or ends it. A server used to count from when it read a heartbeat, and guessed wherever that failed.

## Decision

No sign of a host counts for later than it can be shown to be. Every count is then an upper bound, so the least of them is right for all servers.

| sign | what dates it |
| --- | --- |
| A heartbeat | The server's own uptime, which the host carries forward from the last report. One without that counts for nothing. |
| A partner's list of live meetings, every 2 s | The uptime in the question that it answers. It counts only once the log has an item of that reign, and so any mark of a new meeting. |
| What was stored before the program restarted | The server's date, which the boot clock bears out. |
| The same, if the machine restarted | The server's date, or the asker's if that makes the stop longer even by the fastest clock that was in the meeting. It is never passed on to partners. |
| The same, if the server's date has gone back | The asker's date against the last host's, if the asker has been admitted. For a stranger the meeting is over. |

A host whose own clock leaps by 30 s sends no heartbeat until it has asked the servers (`Waking`). It goes on if they have just heard it. It also goes on if they slept too, and so did every member that it was hearing, of whom there must be one. All must have slept alike, to within 3 s, and for at most 15 minutes. That is a paused virtual machine, or a clock that skipped.

## Tried

| option | result |
| --- | --- |
| A partner's word only for the time in which a server was down | It contained the leak of a frozen server, but a server that the host could not reach hid the chat. |
| A stop with the date behind counts as a minute | A power cut of a few seconds ended the meeting. |
| Ignoring heartbeats for a moment after a thaw | Not built. Nothing says how long a full socket takes to read. |
| A row every 10 s for each live meeting, so that partners get notices | Not built. Rows count toward a call's limit. |
| A woken host writes on, with heartbeats that do not count | A line that was unsent when the lid shut was saved a minute later. |
| Only the host waits after a leap | Its members stood at once, and one of them ended the meeting. They now wait 1.5 s. |
| Any one member who leapt too vouches | A laptop that ran the server, the host and a bot kept its meeting after the guests had left. |
| The asker's date against only the server's and the host's | A guest whose clock was a minute fast ended the meeting at a restart of a second. |
| Members who wake together keep their meeting while no server answers | Not built. Two tabs of one laptop would revive last week's meeting before its Wi-Fi was up. |

## What it costs

- Each request is about 6 bytes longer, and each append 12. Servers send each partner about 15 bytes a second for each live meeting.
- After 30 s asleep, a host takes two round trips to step down, or 1.5 s if no server answers. Any other member stands 1.5 s later. If the servers slept too, both waits can be 4.5 s.
- Between the boot of a server's machine and its host's return, an outsider whose date is half a minute ahead of all those finds the meeting over. A server that boots with the date at which it stopped looks the same.
