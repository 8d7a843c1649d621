# A tab as a full member

## The problem

The people in these calls are on home laptops and phones. To join, each had to compile a Linux program. The aim was a
link that works with nothing installed, with no media server and no second implementation of the protocol.

## What carries the datagrams

A page has no UDP socket. A trial before this work measured the carriers that it does have, with 3 Mbit/s of 1,100-byte
messages at a 40 ms round trip. Cells are kbit/s delivered, and the p99 of one-way delay in ms.

| carrier, in Chromium | no loss | 2% | 10% | 20% |
| --- | --- | --- | --- | --- |
| One unreliable, unordered data channel | 3,001 / 26 | 1,572-1,847 / 83 | 717-789 / 115 | 9-244 / 5,043 |
| Eight connections with one each | 3,004 / 27 | 2,931 / 25 | 2,670 / 44 | 2,049 / 533 |
| Payloads of RTP audio frames, by encoded transforms | 3,001 / 24 | 2,940 / 22 | 2,704 / 23 | 2,414 / 24 |

SCTP's congestion control cannot be switched off, so a whole call over data channels showed no video at 10% loss. Audio
frames lose only what the network loses, in Firefox too. WebTransport cannot join two browsers. So frames it is, behind
`WebRtc`, an interface of seven calls, since a browser may one day object.

Two tracks are enough for chat at Firefox's 50 frames a second each. Media will need more, and a ticket already lists up
to 32. When the stock of blanks is empty, 32 datagrams wait, since a new connection starts with none.

## Where the carrier sits

| option | verdict |
| --- | --- |
| Under `Driver::send`, with made-up addresses and no change to the core | The trial did this. But it cannot tell a member from a stranger, cannot send a ticket through a member under the links' keys, and the links learn that a connection is up only at their next probe. |
| Signed tickets that the carrier forwards by itself | This would need a second identity and a second relay, and a kicked member could still use it. |
| A `link::Carrier` | Chosen. `PageCarrier` is 60 lines, and `Connections` knows nothing of the core, so it is tested alone. |

**The links' probes drive everything.** The first design had its own rule for a dead connection: several datagrams sent,
and none heard for a while. But an exchange ends with an answer that nobody answers, so an idle link looked dead. The
browser's own states were no better on paper: `failed` takes up to 30 s, and `disconnected` comes and goes under loss. The
links already probe a member that they doubt. So a connection is replaced when they have asked for it for 1.5 s and
nothing has come over it, and nothing is dialled that they do not ask for.

**Pairing.** An RTCPeerConnection takes one answer, so each ticket names its own connection and the one that it has been
paired with. A ticket that answers a connection which is gone makes the receiver send a fresh one, and both start again.
200 seeded runs with 30% of tickets lost, delays of up to 600 ms and four breaks each all settle on one connection.

**Candidates trickle** inside repeats of the whole ticket. Waiting for gathering to end would cost many seconds wherever
STUN is blocked, and a separate message for candidates would need its own retries.

**A tab has a new address in each run.** Keeping it across a reload would let a new run take an old run's tickets.

## Who a tab is

| one identity for each | verdict |
| --- | --- |
| browser | Every meeting would see the same key, and one lock would allow one meeting at a time. |
| browser and meeting | The first thing that anyone tries, the link in a second tab, would be refused. |
| browser, meeting and name | Chosen. The cost is that a moderator who types another name is a guest until she types the old one. |

Storage is one list of opaque entries in IndexedDB, so JavaScript knows nothing of logs or snapshots, and the format has
unit tests. The alternative, a key for each record, would have put the rules of `DiskWrite` into JavaScript.

## The toolchain

Debian's clang 19, wasi-libc and libc++ build the page. The trial ran the tests with Emscripten, from conda-forge, for its
exceptions. That was not needed: no story catches anything, so they run on the page's own toolchain under Node.js. All
967 passed at the first try, in 590 CPU-seconds. Five stories of heavy chat took 270 of those, and are left out.

| what | CPU-seconds, on a busy machine |
| --- | --- |
| The first build: all of ICU's `common/`, and no precompiled headers | 1,170 |
| ICU's share, with 202 files | about 350 |

ICU is now only the 77 files that the linker takes. What failed on the way:

- Abseil's hash maps include its mutex, which needs pthreads. The simulator uses the standard containers there.
- Debian's `libclang_rt` for wasm32 is built with a stack protector that its wasi-libc lacks.
- Under Node.js 20's `node:wasi`, 3 shards of 32 passed and then crashed Node, in the JavaScript frame to which the module
  returned. Switching off V8's fast API calls cured those three, which points to a garbage collection inside such a call.
  The runner now answers the few WASI calls itself, and needs no flag.
- `Reader::blob()` cut a length down to `size_t`, so a page would have accepted a message that all others refuse.

## Wrong guesses

- The tests' Chromium was started with a flag that grants devices, and so showed real addresses. A page that only chats
  has no such grant, and shows mDNS names. The tests now run without it.
- Two Firefoxes on one machine took 3.3 s to connect with the server on loopback. Firefox gets
  no address from a STUN server on loopback, so the likely cause is a slow lookup of the mDNS name.

- The links measured a tab's uplink as they do any other, with trains of padding. Those used up the blanks, and then
  timed how fast new ones came. So every tab looked thin, each differently: in a call of four that only chatted, the host
  changed within 5 s, parents changed eight times, and one member said `recovering` for a second. Tabs now send no
  padding. Media will need a measurement again, with enough tracks to feed it.
- A page whose click did not count as the user's, such as a script's, connected and then sent nothing, since its
  AudioContext never started. It now says so, and goes on at the next click. The first try at saying so waited for a
  connection to have been up for 3 s, which never happened: the other end heard nothing, and replaced it every 1.5 s. That
  wait now doubles with each connection that stays silent.

## Whose seats

With seats for tabs, a pair stops when its host's tab closes. With the server's keeper it goes on, so pages use that. A
page has one WebSocket, though, and so cannot reach two of a keeper's three servers. Sockets to the other two would need
their HTTP addresses and a wider content security policy. For now the server says whether it is a keeper by itself, and
if not, the tabs hold the seats.

## Figures

The page is 1.15 MB gzipped, of which the module is 1.11 MB. At a 40 ms round trip, joins took a median of 1.2 to 2.3 s
from the press of Join, on an overloaded machine, and the aim is 1 s. The module is fetched and compiled only after that press.
Starting the Worker on the preview would hide that. It was tried and taken out unmeasured, because the page's test of
privacy takes any Worker before Join for a leak, and should first be taught the difference.

## Not done

Sound and picture, native members, TURN, fewer links than a full mesh, and roles for phones. Routers that take unasked
packets need both ends to start at the same instant, and nothing arranges that yet.
