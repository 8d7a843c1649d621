# A visitor got media as the door closed

**Found by** the simulator: `lanternhall search --seed 481516 --call 4241`.

**How it showed.** A visitor linked to members just as the door closed. The host stalled, a talker asked the visitor for a feed, and sent it up to a second of its speech.

**Cause.** An orphan asks anyone to whom it has a link. `Tree::publish_place` made that candidate the standby before it had answered, and `Uploads::retarget` sends the backup's copy by the standby when the path to the backup is relayed. The links withheld media from strangers only in a call that had a ban.

**Fix.** Only someone on the roster becomes the standby, which also covers a talker who has yet to learn that the door is closed. The links send no media to a stranger, with or without bans.

**Tests.** `DoorAsTheHostStalls.*`. The visitor must arrive within a round trip of the order, which an earlier story missed.

**Cost.** One look-up in the guest table for each media datagram. Such a visitor can still be asked to relay datagrams, which are sealed for another member.
