# With no descriptor free, calls that had returned 0 were dropped

**Found by** independent testing of the library and of port hunts.

**How it showed.** After `lh_network_changed` a microphone that was switched off stayed on, and `lh_close` hung. Under
`ulimit -n 256`, a new address during a port hunt ended the program.

**Cause.** Listing the machine's addresses needs a socket, and threw without one. The event loop had taken a whole batch of
tasks, and the exception dropped the rest of it. A port hunt opened sockets until none was left.

**Fix.** With `EventLoop::on_failure`, a handler that throws costs only its own work; the program and the library both use
it. `NetworkWatcher` keeps the addresses that it knows and looks again in 500 ms. Spare sockets leave the last quarter of
the process's descriptors alone.

**What failed, or was rejected.** Putting the unfinished batch back was not enough, by reading: the loop's doorbell and
clock are edge-triggered, so an exception in any handler before them would have lost their wake-up too.

**Test.** `Strain.WithNoDescriptorLeftAMicrophoneStillGoesOff` and `SpareSockets.LeaveDescriptorsForEverythingElse` failed
before. `EventLoop.AHandlerThatThrowsCostsNoOtherWork` covers each kind of handler.

**Cost.** Under a low limit a hunt has fewer sockets, and takes longer.
