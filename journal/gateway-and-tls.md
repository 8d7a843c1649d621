# Who ends TLS, and how the gateway uses its cores

## The problem

Deployed as the manual of 0.5.1 said, the service stopped at 28,232 tabs, because Caddy ran out of
local ports towards `127.0.0.1:8080`. Behind that limit stood the gateway's one thread, and Caddy's
110 kB for each socket. A group of three eight-core machines must carry 375,000 tabs.

## The options

Each front held 5,000 WebSockets over TLS 1.3, opened at 500 a second, and then passed 6,000 signals
a second between them. A cell has the CPU time or memory of the proxy and the gateway together, in
three runs made in turn. The machine was a crowded virtual EPYC, and equal runs differ by a third.

| front | a new socket, µs | a message in and one out, µs | a socket, kB |
| --- | --- | --- | --- |
| 0.5.1: Caddy 2.6, through a port | 1,450; 1,716; 1,712 | 108; 146; 152 | 109 to 118 |
| Caddy, through a Unix socket | 1,353; 1,777; 1,796 | 112; 126; 142 | 108 to 116 |
| HAProxy 2.6, through a Unix socket | 922; 863; 1,146 | 102; 82; 103 | 25 |
| **TLS in the gateway** | 653; 600; 666 | 50; 36; 59 | 20 |

The Unix socket removes the limit of ports, and saves nothing else. With one thread kept busy, the
gateway's own figures fall to 481 µs and 38 µs, since it is woken less often.

At the target, a server has about 220,000 sockets and gets about 65,000 requests a second. For those
messages alone Caddy would need eight cores and 24 GB, HAProxy six cores, and the gateway three, at these prices. So
the manual's default is TLS in the gateway. The package keeps samples for both proxies.

## What each piece does

- **A worker for each core.** A connection stays on one worker, and a table in 256 parts says which.
  Workers nap for up to 1 ms between turns, as the keeper's threads do. Sockets were not put on the
  keeper's own threads, because a crowd of handshakes would then delay every write.
- **Accepting comes last.** A worker takes one connection for each pass over its ready sockets. The
  rest wait in the kernel's bounded queue, so no handshake is computed for a page that gave up long ago.
- **OpenSSL on the socket itself.** Asio's TLS stream keeps four buffers of 17 kB for each connection,
  which is 15 GB at the target. It was not built. `web::Stream` keeps none between records.
- **One timer for a connection,** which messages do not move.

Both profiles are flat. A handshake is 49% libcrypto, 24% kernel and 14% libc, where the bare
cryptography is about 0.1 ms. A message is 47% kernel, 20% OpenSSL and 20% our code with Beast's. The
largest single item, at 5%, was comparing addresses in an ordered map, which is now a hash table. That
change was not timed by itself.

## What it costs

- **Certificates.** Caddy got and renewed them, which is why 0.5.1 left TLS to it. certbot now does.
  The gateway serves its challenges, and rereads the file. Three servers share the page's name, so one
  that lacks a challenge redirects the authority to a random other. A test runs the manual's command
  against Pebble for each of three servers.
- **No HTTP/2.** A first visit spreads its 62 files over six connections, which the load imitates. The
  effect on the time to a first picture was not measured. Fewer, larger files would remove it.
- **No partner for a hung server.** Caddy passed a page's request to another server when its own did not
  answer. A browser now moves on by itself from a dead process, and not from a frozen one.

## A wrong guess

The first run gave 3.3 ms for a handshake in the gateway and 3.7 ms in HAProxy, against 1.3 ms in
Caddy, and an earlier survey had rejected HAProxy for the same figure. The profile was all generic
big-number code. That machine's OpenSSL prefers P-384, so the test client offered it, which
slowed both servers that use OpenSSL. Browsers offer X25519 first, and the load now does too.

## The page's files

A later visit asked for all 62 files again. They are now immutable under a hash of the whole page. The
server adds a `<base>` element to each HTML file, so the sources keep their relative names and the
build needs no bundler. A second visit takes at most three requests, its WebSocket included, in both
Chromium and Firefox. A response's security policy is cached with its file, so the Worker's policy can no
longer list the servers.

| the two modules | kB |
| --- | --- |
| With names, gzip | 1,700 |
| Stripped, gzip | 1,551 |
| Stripped, Brotli | 1,176 |

`wasm-opt` was not tried.

## What only more machines can answer

One process here could open 20,000 files, on three cores. So nothing has shown yet that the gateway
scales to eight workers and 220,000 sockets. OpenSSL 3.0 takes shared locks in each handshake, and
is the first suspect if it does not. [The load](load-of-tabs.md) is ready for that run.
