# A guest whom nobody can reach keeps the meeting

**Found by** a test from outside with real tabs.

**How it showed.** A moderator was alone in her meeting. A guest ran `lanternhall join` with its link, could not reach her tab, and left the
program running. Her tab was gone for 3 s, as it is in an ordinary reload. The guest became the host, dropped her after 30 s and stood in
as moderator. She stayed disconnected until the guest quit, and lost no line. That happened in three runs of three. A guest's tab in a
browser that may use no UDP did the same, even against three members who came back together.

**Cause.** A newcomer stands once the keeper has heard no host for 2.5 s, even if it has only ever failed to reach the members. That host then
objected to any candidate whose part was no larger than its own. And a candidate asked for support only after a refused ballot, while a peer that
had yet to join stood against a live host only once it had support. So among peers that had all restarted, nobody asked first.

**What is mended.** A former member stands after 1.4 s without a host, and a moderator's part wins a tie. In real tabs the moderator
got back in eight runs of eight, after 3 to 40 s away.

**Newcomers** lost however many they were, since with no log they neither stood against a live host nor knew whose support counts. One now counts anyone
who holds the invite, and stands once it has support. Standing without would make every slow joiner read the log in vain. One guest alone still loses the tie,
and must, or two who cannot meet would take turns for ever.

**Tests.** `AGuestWhomNobodyReachesGivesWayToAModeratorOrToTwoMembers` and `TwoNewcomersOutnumberAGuestWhomNobodyReaches`. `CannotTellWhoseNetworkIsAtFault` shows that no rule for the tie is right.
