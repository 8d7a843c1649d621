# An unmuted member stayed silent (open in part)

**Found by** independent testing of [the rule that a mute lasts until its target knows of it](heard-after-a-mute-it-slept-through.md), which brought in the first two.

| how it showed | repeats | cause | state |
| --- | --- | --- | --- |
| A member two relays from the host is not heard after its unmute, until it writes a line | 3 of 3 | Only its requests go up the tree, so it never reports that it has the mute | Fixed: the host holds back only a member to which it has a path |
| After a mute that is taken back at once, or that the target slept through, its next keyframe and up to 2.3 s of speech are dropped | 20 of 20 | The host dates the unmute by when the report arrives, and asks for one only every 2 s | Open |
| After a transfer, a member that slept through a mute is heard for up to 5 packets | 3 of 3 | The new host holds nobody back who has not said that it is behind | Open |

**Why the rule stays.** Without it a page is heard, for up to 9 s, after a mute that should have switched it off, and a speaker's child hears a short mute.

**Not tried.** The report could say when the target applied the unmute, and be sent at once.

**Tests.** `WhoIsHeard.AnUnmutedMemberThatHasNoPathToTheHost`, which failed before, and two expected failures of `KnownIssueOfWhoIsHeard`.

**Cost.** A member with no path to the host is heard from the unmute on, whether or not it knows of the mute.
