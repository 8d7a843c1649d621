# A page's processor is a second bottleneck

**The problem.** Once orphans stopped going deep, the last 2% of listeners at a host's death were mostly waiting in a hop and not on a link: 66% of their gap, in 600 simulated calls of `real-calls`. Those hops were phones on fast links. The pacer lets a frame leave for eight children at once, which is nothing on fibre. But a phone handles about 3,300 datagrams a second, one after another, so audio waited behind each burst. A new root has the worst of it, with replays and keyframes on top.

The controller cannot see this queue. It delays both directions alike, and so passes for a longer route.

**The options.** A page measures how many datagrams a second would fill it. The simulator now tells each page that figure, wrong by up to a fifth. These are 60 calls of 13 to 60 tabs on seed 7301, with gaps as the median, p90 and p99 in ms.

| | sound at a death | picture then | talker, kbit/s | delay, p99 |
| --- | --- | --- | --- | --- |
| Before, with a phone's room capped at 8 Mbit/s | 170 / 260 / 504 | 410 / 810 / 1,999 | 525 | 426 |
| Video waits while the modelled queue is over 20 ms | 170 / 235 / 311 | 401 / 641 / 1,196 | 542 | 406 |
| And pictures are thinned to use 75% of the processor | 166 / 229 / 360 | 397 / 696 / 1,360 | 531 | 401 |
| The same at 60%, and children are planned by that too | 178 / 244 / 299 | 418 / 701 / 1,212 | 491 | 397 |

The waiting does nearly all the work, and costs no picture. Thinning was kept at 85%, for a processor that is full for long, where waiting alone would make every frame late. Planning children by the load of the moment cost 7% of the talker's rate and more moves, and was not kept.

**What is left.** Control and audio are not limited. A phone that founds a call of 50 is still swamped by its newcomers' control messages for some seconds. No real tab has been measured with this change.

## A burst of keyframes never drained

A page counts a datagram that arrives only when it handles it. So while nine cameras' keyframes waited, a phone that was the root saw no backlog, and went on sending video at the processor's full rate. In the story of a phone on fibre, audio then had a gap of 63 to 105 ms every 3 s. The modelled queue now drains at nine tenths of the capacity, and the longest gap there is 68 ms.

That left too little. Over twelve seeds of the same story, the oldest audio was 46 to 125 ms old, and two seeds passed the story's limit of 120. The worst seed had 110 ms when the queue drained at 85%, 84 at 80%, and 95 when video waited behind 10 ms of work in place of 20. None of these cost a picture. The shorter wait made `real-calls` slightly worse on each of three seeds, so we chose 85%, which is also the share that pictures may use.
