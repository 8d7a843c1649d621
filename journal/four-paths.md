# The manual's four paths, followed from a fresh clone

## The problem

The manual had been written and checked by those who knew the code. Six features had been tried only by their authors. A model that had written none of the project therefore followed each of the README's four paths as written, at 87c52bc2, before it read the source.

## Someone in a meeting

It ran `make serve`, and drove Chromium windows of a laptop's and a phone's size, looking at screenshots. It started and joined a meeting, held a vote, saved and verified the minutes, typed captions, recorded, muted, gave the floor, removed and readmitted a guest, and used the lobby and a moderator's link. It stopped the server, erased its disk, and reopened the meeting by force. It also ran `check.html`, and read the page in Arabic.

| where it stumbled | what was done |
| --- | --- |
| The manual said that everyone sees how each member votes, but the page shows only totals. It did not say how a vote is closed. | It now names the minutes, and the button. |
| Chromium saved the minutes' text, and held back their CSV file and a later recording, since it asks before a page saves several files. | The manual says to allow that. |
| During an outage the page says "Disconnected", although sound goes on. | The manual says so. |
| A guest is shown "Reopen the meeting" too, and is refused on pressing it. | The manual was corrected. The button stays, since a moderator on a new device cannot know that it is one. |
| After the server had lost its disk and key, the page said that the meeting could not be reached, although sound went on. It chose its sentence by matching English words, and none matched. | Reasons have had a typed cause since 510564fc. |
| The Arabic page had English dates inside its sentences. | Dates follow the page's language. |
| Removing someone announced a lobby even where none follows, as in a call that demands grants. | The question now depends on the door. |

Once, a tab said "Poor connection" for its first 3 s on loopback, while three cores ran both browsers. That was not traced.

## An app's developer

| where it stumbled | what was done |
| --- | --- |
| "Install the package in that folder" made npm climb to the repository's root, and change the `package.json` there. The example's import then led nowhere. | The manual gives the exact commands. |
| `meetingFrame` made a frame of 300 by 150 pixels with no title, in which no picture fits. | It is now as wide as its container and 640 pixels high, and a style sheet can override that. |
| `export` needs `--identity` if the member joined with one, as every program with a grant does. | The manual says so. |
| `verify --json` printed four fields that the manual lacked, and the event `live` was in no table. | They were added. |
| The example `greeter` asked for release 0.5. | It asks for 0.6. |

These worked as the manual says, at the first try: `join --unattended` through a mute, a limit and a pause of 22 s; `"data":"none"`; the webhook's `meeting.silent` and `meeting.resumed`, with their signatures and members' ids; and an unban by a moderator by grant, by name and by account, from the program and from a frame. `verify` accepts a file with CRLF line endings or a byte order mark.

## An operator

It ran the server's commands on loopback, without systemd, certbot and coturn, which `make operating-test` covers. It served HTTPS and added the certificate while the server ran, required a token, suspended a call, made and restored a backup under a running meeting, grew to three servers, replaced one, exported the page and ran two groups. Nothing failed. Its one mistake, leaving out `--page-url`, got a message that named the cause. Several sentences of the reference were rewritten.

## A contributor

It ran `make dev` for the program and the stories, ran the demo, wrote the manual's story with a wrong expectation, saw it fail, and made it pass.

`make quick` stopped at the formatting, which the manual left until a later step. The manual's story also lacked its include and its namespace, and did not say where to put the file. Both pages were mended.

The first `make` prints 19 long warnings from GCC 12's link-time optimiser, about copies of strings and an optional value. They look false, and are still there.

## What was not cut

Little was. Nearly every sentence of the reference pages states a limit, a format or an upgrade step, and each path reads only a few of those pages. The pages for someone in a meeting have under 4,000 words.
