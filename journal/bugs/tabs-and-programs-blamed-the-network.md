# A tab and a native member blamed the network for not meeting

**Found** by joining a tab's link with `lanternhall join`. The program spoke of firewalls and symmetric NATs, and a tab in the
same position told its user to move the rendezvous.

**Cause.** The two have no carrier in common yet, and `Obstacles` had no case for that.

**Fix.** When everyone whom the rendezvous lists is of the other kind, that is the cause given, with what to do.

**Tests.** `test_the_program_is_told_that_it_cannot_meet_tabs` and its mirror, in `tests/pages/test_chat.py`.
