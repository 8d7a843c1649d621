# The terminal calls a barred device on, and hides a member called nobody

**Found by** tests from outside, of the terminal.

| how it showed | cause | fix |
| --- | --- | --- |
| `/mic on` said "your microphone is on" during a mute, and `/screen on` likewise while only moderators might share | The answer repeated the switch | It says what keeps the device in, and that it goes live after that |
| A service under the login `nobody` waited and recorded with no notice | An empty list was printed as "nobody", so the line did not change | An empty list has a sentence of its own |

**Tests.** `test_a_switch_says_what_still_keeps_its_device_in` and `test_a_member_called_nobody_is_told_of_like_any_other`.

**Cost.** None.
