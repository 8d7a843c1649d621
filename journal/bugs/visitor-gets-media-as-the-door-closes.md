# A visitor gets media as the door closes

This bug is open, and has no test.

- **Found by** the simulator: `lanternhall search --seed 481516 --call 4241`.
- **How it showed.** A visitor linked to members just as the door closed. The host stalled, a member asked the visitor for a feed, and the visitor was given media.
- **Likely cause**, from the trace and the code. `ControlLog::shuts_out` drops what a stranger sends, but is not asked before sending. `Tree::publish_place` makes a rescue's candidate the standby before it has answered,
  and `Uploads::retarget` sends the backup's copy by the standby when the path to the backup is relayed.
- **Fix.** None was tried. `Links::send` could withhold media from whoever `GuestList::is_unknown` names.
- **Test.** A story of three members, two of them behind symmetric NATs, did not show it on eight seeds.
