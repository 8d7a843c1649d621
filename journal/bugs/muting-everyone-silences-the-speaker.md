# Muting everyone silenced the speaker

**Found by** independent testing on real processes.

**How it showed.** A host on 5 Mbit/s who muted 59 members at once went unheard for 450 ms, and was then replaced.

**Cause.** The host tells every member of each order itself, at up to 2,000 datagrams a second. That bounds datagrams and not bytes, and
in a storm each datagram is full. They went as control, which may queue for 400 ms, while audio waits once the queue passes 150 ms.

**Fix.** Events that go out unasked have a priority of their own. They are sure of a third of the pace, and beyond that they use only
an idle link. They wait with the sender, so a member whose turn comes later gets more orders in one datagram. The slow repeat of who is
muted waits in the same way. The answer to an author is still control.

**Test.** `OrderStorm.MutingEveryoneDoesNotDelayTheSpeaker`, under both councils. In one run of 60 real processes on three cores, the mutes took
0.6 s, the median gap was 90 ms and the host stayed.

**Cost.** On a busy uplink, an order reaches the last member of a large call later. The root applies a mute at once in any case.
