# One page, and one room behind it

**The problem.** The meeting page talked to `lanternhall-meet`, whose room held a mutex, blocked in `wait_for`, threw at bad
requests and called GStreamer's gateway. A tab that is a member by itself needs the same decisions in a Worker, where there
are no threads and nothing can be caught. The page also sent the microphone and camera as soon as it was opened.

## Where the room runs

| option | why not, or why |
| --- | --- |
| The room in JavaScript | The program needs it while no page is open: a mute must switch devices off then too. So it would exist twice |
| The room on `CallSession`, and `lanternhall-meet` on that session's thread | The program would lose the public library, which its gateway is written against, and which it is the largest test of. That is a rewrite of a gateway that is meant to go |
| **The room on a small interface, `Participant`, with the library's own value types** | Chosen. `LibraryParticipant` forwards to `Call`, and `PageMember` to a `CallSession`. Neither decides anything. Once the gateway goes, the program can run `PageMember` too, and the interface can go with it |

What stayed in `meet/server` is only true of a server: long polls, which of several tabs is current, the gateway's places, and
the lines that the program prints. The grace for a page whose connection breaks was a blocking wait, and is now a deadline.

nlohmann's parser can report an error without throwing, but its accessors cannot. `Fields` checks each type first.

## How the page finds its room

Guessing from the address fails behind a proxy with a path, and probing costs a request that fails. So both servers serve the
same files, and the program answers for one of them, `backend.js`, with a line that re-exports its own. Serving its own file
under that name would load the module twice, since a browser tells modules apart by their addresses.

## A reload asks again

Joining again by itself after a reload would need a note that says "this tab was in the meeting". `sessionStorage` is the only
place for one, and browsers restore it with a closed tab or after a crash, perhaps the next morning. A Worker's carrier needs a
click to start its `AudioContext` anyway. So every load shows the preview. A Leave that a paused program never took is no
longer repeated after a reload, since the person has just pressed Join.

The preview reads the room without opening a page, so a second tab disturbs the first only once its user joins.

## One owner for each fact

| fact | owner | what went wrong before |
| --- | --- | --- |
| Whether you are muted | The room, from your own entry in the roster. With no entry, the answer stays as it was | The page and the room each read the roster, and both took a missing entry for an unmute |
| Why a device is off | That device's latest press, in `devices.js`. Every failure goes through `#fail`, which needs a sentence | Four paths switched a device off, and one of them said so |
| What the user chose | The room's switch, unless the browser's note says "off" or "wanted" | A failure was stored as a choice. A delay of 500 ms kept a closing tab from doing the same, and has gone |

A browser reports a cancelled share and a forbidden one with the same error, so the notice names both. Only Chromium adds
"by system" to its message.
