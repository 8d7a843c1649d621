# A door that was closed out of the servers' reach

Under `members`, the door can close while no member reaches a server. The servers then treat strangers as before, until one does.

## A stranger was shown the chat

**Found by** the simulator: `lanternhall search --seed 730102 --call 545`.

**How it showed.** A stranger who had been told to wait applied the events from before the closing, chat included.

**Cause.** A candidate that is refused three times reads the keeper's log, to learn whether another run has replaced it. Newcomers did so too.

**Fix.** Only a candidate that has a log reads. One that wins the servers' votes already dropped what it had read.

**Test.** `DoorOutOfTheServersReach.ShowsNoChatToStrangersWhoStandMeanwhile`.

**Cost.** A newcomer who cannot reach the host is shown no events meanwhile.

## A stranger learns addresses

This is open: `ADoorClosedOutOfTheServersReachShowsAStrangerNoAddress`. Altered software could also keep what the keeper held when it last heard the host. The servers get the same datagrams whether the door has closed or not, so only these would help. None was built.

| option | why not |
| --- | --- |
| No server gives out an address, and members answer each newcomer by letter | Every join takes a round trip more, and the rendezvous's protocol is new. It is the only whole fix. |
| Listings end sooner than after 25 s | That narrows it, and multiplies every server's load. |
| `door` is acknowledged only once a server knows, or after 25 s | The stranger learns as much, and the council's events would depend on the servers. |
