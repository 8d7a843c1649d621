# Real browsers at size

Real pages had met each fault only in calls of a few, and their figures came from four shared cores. These are the first runs at full size. All but the benchmark shared a busy machine of 32 cores.

## Twelve pages and a chair

`soak_chair.py -k twelve` had never finished. With 24 cores at real-time priority it passed unchanged, in 59 s. It was run once.

## Sixty members

`soak_sixty.py` has 20 pages and 40 programs. Each page is behind a NAT of its own, of which four are symmetric and two of those block UDP. Thirty members contend for eight slots. Then, at 20% loss, the host and two relays are killed, paused, cut off and moved to other networks. A page has no port to record, so it reports when its count of audio packets rises, and `broken_promises` judges its silences by that.

| run | what happened |
| --- | --- |
| 12 members on five cores | It passed as far as the partition, and then the whole network died. Its host changed 11 times in 135 s. |
| 60, first | They had not gathered after 295 s, while the machine's own host took a quarter of the CPU. It left no record. Pages now join four at a time, with small windows, and two are Firefox where four were. |
| 60, second | They gathered in 72 s. The test then failed, since Firefox's driver cannot ask for a move. |
| 60, third | No promise broke in the contention, the kills, the pauses or the partition. The whole network died as a member roamed. |
| 60, fourth | With `impair` mended, it passed whole in 214 s. |

Both deaths looked like the product's, since every member said that nobody answered. But the kernel drops the packets that `impair` holds when a hook or an interface goes away, and `impair` took its refused verdict for a fatal error.

The load average passed 500 in the third run. Pages that relayed at 20% loss took more than a core each, and that was not profiled.

## An hour

`soak_hour.py` has two pages that talk and film, and a new guest each minute. It ran for 32 minutes, and failed while the call of sixty had its cores at real-time priority: a picture did not come for 90 s. From minute 4 to minute 32, the whole of Chromium went from 885 to 904 MB, and Firefox stayed between 606 and 653. That does not rule out a leak of 0.7 MB a minute. The driver's ten scripts a second are a possible cause too.

At 2b75eedb it passed the whole hour, on three cores that it shared with builds and other tests. The least of minutes 11 to 20 and of the last ten was 907 and 941 MB for Chromium, and 604 and 625 for Firefox. That is within the test's 10%, but Chromium's 0.8 MB a minute did not level off. It is the renderer alone: in a later call of ten minutes the browser's other processes stayed within 1 MB.

We looked for a leak there and found none. Twenty guests who came and went left no connection, stream or port behind, and the three JavaScript heaps stayed at 1.4, 1.4 and 0.9 MB. In a page that nothing polled, Chromium's own dump every four minutes, after a collection, showed 64.0, 62.8, 61.4, 61.8, 62.1 and 62.9 MB of live allocations, and a resident size between 122 and 136 MB. The member's module grew from 1.97 to 2.10 MB in those 20 minutes. Garbage alone moves the resident size by 15 to 20 MB, so the soak's growth may be garbage or its driver's ten scripts a second. The hour was not run again.

## The benchmark

`make bench-browser` ran on a quiet machine, with its parts side by side on cores of their own. The leaf's 30% of a core became 16% with no change of code, so the earlier figure came from the busy machine. The part with twelve pages and a killed host was cut off after 280 s, before it had printed anything, and was not run again.
