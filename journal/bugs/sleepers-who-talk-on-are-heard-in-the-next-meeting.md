# Sleepers who talk on are heard in the next meeting

**Found by** a test from outside, of sleeping laptops, and by `search --meetings --pages`.

**How it showed.** Two woke with no server in reach, and talked. The stranger who then began the next meeting heard 200 ms of that. In 18 of 400 calls with pages, a tab that had reloaded in an outage and then slept joined the next meeting with its devices on.

**Cause.** A new child is sent the last moment of each stream, also by a parent that has applied the end. And only a run that had been let in took the end as its own.

**Fix.** A member that cannot vouch for its meeting feeds nobody new, nor for 1 s after the end has switched its devices off. A run that sleeps for 30 s before its first join switches them off if a meeting has ended since its folder's last entry.

**Cost.** A newcomer can wait 1 s longer for a parent among such sleepers.

**Tests.** `StaleMembers.SleepersWhoHaveTalkedOnWithNoHostAreNotHeardInTheNextMeeting`, of which 5 in 24 cases failed, and `.OneWhoRestartedOutOfReachAndThenSleptIsNotHeardInTheNextMeeting`.
