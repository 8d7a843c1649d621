# An app built from the manual alone

The SDK, grants and webhooks had been tried only by their authors. So a model that had read the manual and none of the code built an app outside the checkout: a Node backend with `jose` and `standardwebhooks`, and one front end, served plain and bundled by Vite and webpack. Two Chromiums and a Firefox signed in and voted while the host's browser was killed. The remaining ballots were stored 0.4 s after the kill, and `verify` agreed with the pages. It stumbled in twenty places. These taught the most.

## What the authors' tests had missed

| stumble | why no test saw it | mend |
| --- | --- | --- |
| Bundled by Vite, the app had no sound or picture. Vite makes a `data:` URL of any file under 4 kB, such as the AudioWorklet, and the manual's own Content-Security-Policy forbids fetching one. | The tests' web server sent no policy. | The Worker decodes such a URL itself. Every test of the SDK now runs under the manual's policy. |
| Errors were named `Se` and `Ee`. | The tests read `constructor.name`, in code that was not minified. | Each class states its name. |
| A webhook's member id could not be tied to an account. | The test compared ids only with each other. | The manual gives the hash, and a test follows it. |
| A banned user who came back was told "The call ended before it was joined". | The test stopped at the kick. | Every ending has a sentence. |
| Of three concurrent orders from the backend, two failed. | The manual said to give one at a time, which no web backend does. | See below. |

## Concurrent orders

The owner is one identity, and a new run of an identity replaces the last.

| option | verdict |
| --- | --- |
| A fresh identity for each order, with a moderator's grant | It would lack just the rights that a backend needs. |
| Only try again | An order that is interrupted after it was sent has an unknown fate, and cannot be repeated. With several at once that is common. |
| Lock the owner's key file | One key owns every call, so all calls' orders would wait for each other. |
| **A lock for each call on one machine, and across machines another try if the order surely failed** | Chosen. Five at once all take effect once. Across machines a fate can still be unknown, and is reported so. |

I first inferred "was displaced" from having been let in before the refusal. That missed a run which is replaced before its first event.

## A moderator by grant

She could remove someone but not let them back, and could not lock the door. [The earlier design](a-layer-for-applications.md#who-checks-a-grant) keeps grants from the servers, which take those orders only from a moderator on their list.

| option | verdict |
| --- | --- |
| Show the servers her grant with each such order | The operator learns her name. A grant of 720 bytes, the order and its signature exceed an item's 1,006. The servers cannot agree on when a grant has expired, so a demoted moderator could erase chat for good. |
| A second, nameless signature of the owner inside the grant | No JWT library makes it, and it too could not be withdrawn. |
| **Let the owner waive the signature where it protects nothing** | Chosen. A dishonest host can already list any identity it likes. So in a call that demands grants, the servers open the door and lift bans on the host's word, and the members still judge the order. |

Erasing chat, appointing moderators and replacing the invite are worth protecting from a host, so they stay with the owner and those whom it promotes.

**A former member with altered software can still read the chat until banned.** I looked for a way that needs no grant at the servers. They could withhold text from whoever is not present, but such a member can host the empty call and list itself again. They could forget everyone who leaves, but then honest members and archivers lose the meetings that they missed. Closing this needs a nameless token that the servers check at each connection, against their date. That is not built.

## Webhooks

A server reported a join about 2 s after storing it. With three servers, a successor that had won without that server, and was slow to write, then dropped the join. A test on virtual time shows it. The server now waits until it knows that a quorum holds the entry. The journal is one queue for many calls, so it waits for 10 to 20 s at most. I did not build a queue for each call, which would need its own stored state.

`meeting.resumed` cannot have one id at three servers. A meeting can fall silent twice with no entry in between, so the log's position does not tell the silences apart. A count would, but a server whose own link to the host fails counts more than the others, and the backend would then drop a true event as a repeat. So each server reports what it has observed, with its time, and the backend believes the latest.

## A visitor whose name is taken

Telling the visitor at once would let anyone with the link find out who is inside a closed meeting, by knocking under names. So the visitor is still told only when a moderator answers. The moderator's button said Admit, although it could not admit. It now says "Tell", beside the note that the name is taken. "Ask for another name" left the name no room on a phone.

## The real picker

Headless Chromium shows no picker, so the tests had chosen a tab by a flag. Under Xvfb it shows the real one, and xdotool works it in 13 s: cancel it, pick after sharing was forbidden meanwhile, and pick a tab that plays a tone. The product passed as it was. The test clicks at fixed places, so a new layout of the picker will need new ones. Firefox's picker is not tested.
