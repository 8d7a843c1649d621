# A host that hardly heard kept the call late or broken

**Found by** independent testing of faults that leave a member half working.

**How it showed.** The host's downlink is throttled to 256 kbit/s behind 2 s of buffer, or loses nine datagrams in ten.
Everyone else is well off, but hears the talker 2 s late for over 11 s, or gets half of its audio, and all say `connected`.
A downlink that died altogether was mended at once.

**Cause.** The root's beacons still arrived, fresh, so nobody suspected it. The root itself gave up only if it heard
nobody at all. A planned transfer needs answers, which came through the same downlink.

**Fix.** The peer that has the evidence acts on it. `Hearing` finds that most contacts' datagrams come over a second late,
or that 70% are lost. The peer then stops originating and hosting, so the ordinary recovery from a dead host takes over.
It says `disconnected` at once, since its own beacons had kept it `connected` until then.

**What failed.** Each contact's own figure for loss. A child that reports ten times a second is heard once a second, and
a gap after so long a silence counts as an outage, so the figure hardly moved. Each contact now votes by whether its newest
datagram followed a gap. The loss of all datagrams together would not do alone, since one talker's bad uplink can make most of it.

Giving up the root at once was worse than falling silent: its children waited for it to find a parent.

**It still contested the root.** The stories tell the checker that the deaf host is cut off, which also let it be a second root. Once they checked that themselves, it was seen to
win meetings with its successor, by the count of children that it no longer fed, and to depose it twice in 4 s. A deaf root now counts no members, so it yields. We first guessed that the
verdict flickered, and gave it hysteresis, which changed nothing and was taken out.

**Short of deaf.** A sweep of stories found the rest. Loss moved no role, so a root that lost 60 to 85% stayed for good, and at 75% the others heard 73 to 93% of the talker.
A deposed one could be made a parent. And behind a queue of 400 to 960 ms the transfer took 5 to 7 s, in which no audio was in time. Loss of half now counts as a lag, which the planner
and the choice of root already avoid, and which is remembered while the verdict flickers. From 60%, or 350 ms of queue, the root hands over without the wait of 2.5 s and without seating its successor.
Audio is whole again in about 3 s, or 5 s at loss of 60% or 90%. With the lag alone, and no hurry, the planned transfer at 90% could end after 6 s.

**Left.** A root that loses just under half stays, and the others hear 96% or more. When a path's
delay jumped by 2 s in one step, the deposed host took 8 s to say `disconnected`.

**Tests.** `ADeafHost` in `tests/stories/deaf_host_test.cpp`. Its first two stories fail without the verdict, and the last two without the lag and the hurry. On real processes the
throttled host now costs 1.5 s, and the others get all of the audio under the lossy one.

**Cost.** A host with a download behind over a second of buffer is replaced with a gap, as if it had died. If everyone
loses over 70%, the call has no root. A hurried transfer can take over 300 ms.
