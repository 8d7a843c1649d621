# Reading the browser's path and the keeper against their specifications

## The problem
This code had only been tried against Chromium, Firefox, coturn and a running SQLite, which forgive much. So a reader who had not
written it went through it beside the sections named below. [specifications.md](specifications.md) did the same for RTP and the cipher.

## What was read
| read | against | result |
| --- | --- | --- |
| SQLite's page on WAL, section 6, and `wal_autocheckpoint` | `sqlite_storage.cpp` | **A false promise.** `secure_delete` zeroes only a page's new image. On a quiet server, deleted chat stayed in the database until 1,000 more pages had been written, and in the WAL until it was overwritten. It needs a truncating checkpoint |
| RFC 5389, 7.3.1, 15.4 and 15.5 | `stun.cpp`, `ice.cpp` | Agrees: error 420, the length under the HMAC, attributes after it ignored, and the fingerprint last |
| RFC 8445, 7.3 | `native_end.cpp` | Agrees. A check is answered before the other end's ticket has come |
| RFC 5764, 4.2 | `dtls.cpp` | Agrees on the label and the order of keys and salts |
| The draft "A REST API For Access To TURN Services" | `greeting.cpp` | Agrees, and the user's part is opaque, as it recommends |
| RFC 6455, 7.2.3 and 10.2 | `gateway_client.cpp`, `web/server.cpp` | Agrees: a random first wait that then doubles, and 403 for another origin. Framing is left to Boost.Beast |
| WebRTC Encoded Transform, `readEncodedData` and `writeEncodedData` | `blanks.cpp`, `frames.js` | Agrees. A transform may delay and drop frames, but not reorder them or move them between tracks, and blanks are kept by track and spent oldest first |

## Where we differ on purpose
| the text | what we do, and why |
| --- | --- |
| A check with a wrong password gets error 401 (RFC 5389, 10.1.2) | We drop it. A member's port answers no stranger |
| Role conflicts are repaired (RFC 8445, 7.3.1.1) | A native member is always controlled, and the page always makes the offer |
| Consent is renewed by STUN every 5 s (RFC 7675, 5.1) | A native member answers the browser's checks and sends none once connected. Its link has authenticated heartbeats of its own |
| DTLS repeats after 1 s, doubled each time (RFC 6347, 4.2.4.1) | After 100 ms, and half as long again each time. At 10% loss a join would otherwise often take a second more |
| TURN passwords last a day | They last an hour, and are renewed every 20 minutes. So once every server has been down for 40 minutes, a page may get no new relayed connection. Those that it has go on |

## What stays uncertain
The transform's text lets a receiver put packets in order before it hands them over. Chromium and Firefox do not wait for that on audio, and the
carrier's delay under loss depends on it. A browser that did wait would be within the text.
