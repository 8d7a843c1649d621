# A server with more newcomers than it can take

## The problem

In [the run at full size](load-of-tabs.md#the-full-size), servers whose cores had filled with TLS handshakes stayed overloaded for as long as tabs kept trying. One set of workers served both
newcomers and open sockets. So a crowd delayed every write, tabs took their sockets for dead, and they joined the crowd.

## The options

| option | result |
| --- | --- |
| Take fewer connections in each turn of a worker | This was the first design, with one in a turn. The queue then grew for good while the core had time left. |
| Give handshakes a fixed share of a worker's time | Not built. It wastes an idle core, and knows nothing of the keeper's threads or of a second server on the machine. |
| Threads of their own, under `SCHED_IDLE` | Not built. Any busy program on the machine would keep all newcomers out. |
| **Threads of their own, with a nice value of 10** | Chosen. The kernel already knows what is left of a core. |

Those threads accept, shake hands and serve the page's files. A WebSocket moves to one of the other workers at its upgrade. A connection that has waited 2 s, or whose other end has gone, is closed before it costs a handshake.

After each failure the page also asked with `HEAD` before it tried a WebSocket, because Firefox and Chromium put off WebSockets that have failed. A server that sheds a share of its connections thus had to be reached twice
running, and the first handshake was for nothing. The page now asks only after four failures in a row. By the browsers' sources, four failures at each of three servers cost at most 1.4 s in Firefox, which the page's own wait exceeds, and about 0.3 s in Chromium.

That broke `test_firefox_is_given_no_run_of_failed_websockets_to_back_off_from`, which allows Firefox one failed WebSocket. The estimate for Firefox had not been measured, so we kept the test, and Firefox still asks after its first failure. The load plays Chromium's rule, so it is slightly kinder than a crowd that has Firefoxes in it.

The tabs' waits between attempts were left as they are. Shedding a connection costs no handshake, and longer waits would slow the end of every outage.

## Before and after, on one core

Three servers shared one core. Thirty calls of four wrote a line a second. Then 16,000 further tabs opened the page within 10 s, and wanted three sockets each, which is about seven times what the core can give in that time. Old and
new ran in turn, on three seeds. Other programs ran on those cores at times. The old program had link-time optimisation, and the new one did not. A write's time includes about 90 ms of the load's own round trips.

| | before | after |
| --- | --- | --- |
| A write's median, ms | 196; 188; 196 | 94; 96; 95 |
| Its p99 | 612; 395; 611 | 115; 120; 118 |
| WebSockets opened in 42 s | 16,180; 18,600; 17,116 | 27,249; 22,693; 27,354 |
| Those that were open after 39 s | 11,410; 14,923; 10,539 | 24,480; 21,928; 25,689 |

Both changes are in the second column, and they were not timed apart. The writes' gain can only be the threads', since those calls open hardly a socket.

## Cheaper handshakes: nothing gained

These are the server's share of a handshake in memory, with OpenSSL 3.0 and warm caches, in two runs. The bare cryptography takes 150 µs: two operations of X25519 and a signature.

| | µs |
| --- | --- |
| As it is, with an ECDSA key | 312; 317 |
| Only two groups | 358; 313 |
| Only three signature algorithms | 346; 298 |
| The shortest list of ciphers | 323; 319 |
| No building of the chain | 344; 352 |
| No middlebox compatibility | 396; 303 |
| Issuing a ticket | 371; 343 |
| Resuming with it, and issuing the next | 325; 305 |
| With an RSA key of 2,048 bits | 857 |

None of the settings rises above the noise, so none was taken. The manual's certbot makes ECDSA keys. Under the flood a connection cost about 0.7 ms in all: 46% in OpenSSL, 29% in the kernel, 15% in libc and 8% in our code. `malloc` and `free` had
8%, which is all that another allocator could save.

## A wrong guess

We took the handshakes for the whole cause. With only these changes, [a rehearsal](load-of-tabs.md#the-full-size-again) on one core held the arrivals and the death, where it had collapsed before. But it still collapsed when the server returned, with hardly a
handshake being done. [The tabs' own repeats](repeats-under-overload.md) filled the core.
