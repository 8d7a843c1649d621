# One session for the program and the page

`CallSession` was 670 lines that mixed decisions with sockets, timers and threads: when a switch is acknowledged, what is stored once the call
confirms a name, how long a leave may take. A page would have needed a second copy of each. Three facts also had several owners. The switches were
held in the session, the context and the media, and a leave had five deadlines in four files.

## What we chose

`src/session` is driven as `Peer` is: inputs with the time, one deadline, and a `Platform` that must have four methods (`send`, `write`, `read` and `save`).
`NativeSession` is Linux's. Failures are values, since a page's build cannot catch.

| question | options | why |
| --- | --- | --- |
| How does the session learn the time? | Ask the platform, or take it with each input | Asking would have spared about 40 call sites. But a test or a simulator would then need a clock object, and two reads within one input could differ |
| When does the listener hear of events? | A call that must follow each input, or a deadline of now | A rule that lives in prose gets broken. `next_deadline()` is now while events wait. Linux calls `flush()` once for each batch, which only saves a timeout |
| Who retries a save? | Each platform, or the session | A lost switch turns a microphone on, so `ProfileSaver` does it once for all. Linux still keeps the switches in a file of their own, which needs no room and no place in the log's queue |
| Who follows a rendezvous's name? | The session, or Linux | A page has no name service and one WebSocket, so that stayed in the runtime, as did the choice of a folder |

`SendGate` holds the switches, being away, a screen's goodbye, the mute and the application's hold. Being away used to switch devices off only in the session,
so stories of the core never saw it. A search of 40 calls and 1% of `gallery.toml` gave the same reports before and after.

`OwnDeparture` has a leave's five stages, and `leave_budget` its deadlines, all counted from its start. A leave that got no answer used to end at 2.6 s, or 2.5 s after
its handover if that was sooner. We kept 2.6 s. With 2.5 s, a relay that needs all of its 2.1 s would have had a fifth less time to log its leave. That is argued, not measured.

## What stayed where it was

The first format of the log's header is still read in `LogStore`, and the shorter profiles of earlier releases in `decode_profile`. Both are a few lines at the
end of the current decoder, and moving them to `state/migrate` would have meant a second decoder.
