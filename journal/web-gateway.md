# How a page reaches the rendezvous

## The problem

A page has no UDP socket, and the core names everyone by a UDP address. The rendezvous's cookies,
entries and introductions all rest on that address. Two pages must also exchange a few hundred bytes
before WebRTC can connect them.

## A page's address

| option | outcome |
| --- | --- |
| The server numbers its connections, as the first probe did | A reconnection or a second server gives the page another address, so every member must relearn it. Not built. |
| The WebSocket's own TCP address | The same, and behind a proxy all pages would look like housemates. Not built. |
| The page chooses one | Any member could take another's address and get its introductions. Not built. |
| **A hash of a secret that the page shows** | It is the same at every server and after every reconnection, the page knows it before it connects, and the server keeps no table. |

The hash has 96 bits and sits under 2001:20::/32, which RFC 7343 sets aside for such hashes. A private
range such as fd00::/8 was the first idea, but the links treat private addresses as a sign of a shared
home. Since these addresses cost nothing to make up, rationing must go by the page's real address,
which the gateway passes along with each datagram.

## The server

[gateway-and-tls.md](gateway-and-tls.md) has since replaced the one thread and the proxy.

cpp-httplib, which the metrics use, has no WebSocket and takes a thread for each connection. Boost.Beast
has both HTTP and WebSocket on one event loop. It runs on a thread of its own, so that a download never
delays a datagram, and at most 16,384 datagrams wait between the two threads each way.

A page that sends too fast is read more slowly. Dropping its messages would have been simpler, but TCP
already gives back-pressure for nothing, and a lost ticket costs a retry of a second or so.

TLS is left to a reverse proxy. Serving it here would mean renewing certificates too.

The page's files are read from a folder and not compiled in, so plain `make` needs no WebAssembly
toolchain. They are held in memory, so an upgrade on disk cannot mix two releases in one page.
