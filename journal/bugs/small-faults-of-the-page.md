# Four small faults of the page

**Found by** independent testing of the meeting page in Chromium.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With a pin, the talker was small | Only the first tile and pins were large, and pins come first | The talker is large wherever it stands | `test_the_talker_stays_large_beside_a_pin` |
| Closing the tab sometimes switched the microphone off | The browser ends the tracks as the tab goes, and the page took that for an unplugged device | An ended track counts after 500 ms, unless the page has gone by then | `test_tracks_that_end_as_the_tab_closes_switch_nothing_off` |
| A refusal was out of sight | The chat scrolls to its end, where the waiting lines are | An answer to the user goes below them until they write more | `test_a_refusal_is_in_view_though_lines_are_waiting` |
| Alt+comma on a French keyboard switched the microphone on | Any key that was no ASCII letter went by its place on a US keyboard | Only letters of other scripts do | `test_shortcuts_go_by_the_letter_on_the_key` |

**Cost.** An unplugged device shows as off half a second later.
