# Frames from behind a mute or a switch were sent after an outage or a stall

**Found by** independent testing of the fixes for [slides during a mute](slides-shown-during-a-mute-are-sent.md) and [while the screen is off](slides-of-a-screen-that-was-off.md).
The forms with a microphone or a camera were found by reading, and then shown by stories.

| how it showed | cause |
| --- | --- |
| A mute fell in an outage of under 500 ms. The slides of that outage were sent after the unmute | The mute counted from its arrival unless the call had been silent for longer |
| A presenter was cut off from before a mute until after its unmute, and sent the slides of that time | It applied both in one step, and so never saw itself muted |
| A device was switched on, or unmuted, during a stall of under 400 ms. What had reached the port before that was sent | The request or the order overtook the socket's backlog, and so short a stall was not noticed |
| A mute began and ended within an outage of under a second. Sound and frames from it were sent as repairs | The root asked only whether the speaker was muted at their arrival |

**Cause.** A packet was judged by the state in which it was read, and three thresholds guessed when that state was out of date.

**Fix.** A packet is judged by when it was taken in, and the thresholds are gone.

- Each packet carries the kernel's time of arrival, or that of the library's call. It is sent only if its device was on and unmuted by then.
- The root drops an upload that was captured before it applied the speaker's last unmute.
- Each frame of the kept screen is in doubt until the host's word shows the log to be complete as of its time (`Clearance`). A mute, however it is learned of, may be as old
  as any frame in doubt. A repeat waits while a frame other than the last is in doubt.
- A frame that the root has echoed may be repeated in that same tree, which keeps repeats going without a host. If that root is the host, a mute spares the frame too.
  A member without a seat hears the host only every 2 s, and would otherwise lose a slide from just before a mute.

**Rejected.** Dating the mute by the host's clock: the date would have to travel with every way in which an entry does, and outlast a change of host.
Draining the inputs before a switch does nothing for an unmute, which comes from the network.

**A first try** put no frame in doubt that was already behind a switch. Such a frame could also be from a mute that was not yet known, and 2 of 1,500 random lectures sent it.

**Tests.** `StillScreen.ASlideFromAMuteInAnOutageOfUnderHalfASecondIsNeverSent`, `.ASlideStaysPrivateIfThePresenterWasCutOffThroughAWholeMute`, `.SlidesFromWhileItWasOffStayPrivateAfterAShortStallToo`,
`OffMeansOff` for all three devices, `RandomLecture`, and `test_what_waits_in_the_socket_stays_behind_the_switch` on real processes. The two stories of a stall
used to publish new frames after the switch. They now say how long those had waited, as the ports do.

**Cost.** Packets that reach a port between a `devices` request and its taking effect count as from before it, so an encoder should start after `acked`.
After its own outage, a presenter repeats a screen that changed twice only once it has heard the host: up to 2 s later without a seat, and not while there is none.
If a mute comes first, such a screen waits for its next keyframe.
