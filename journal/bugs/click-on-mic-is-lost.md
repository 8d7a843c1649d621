# A click on Mic is lost

**Found** by a test from outside, in real browsers.

**How it showed.** A click on the microphone's icon left it live in 30 tries of 30 while chat arrived, and in 2 of 20 in a calm call.

**Cause.** Every view set the button's words again. Chromium then makes the icon anew, and drops a click that began on the old one. In both browsers a click was also lost on any control that a new notice or line moved away between press and release.

**Fix.** Words are set only when they change, and no icon takes the pointer, so a real change of words loses nothing either. A pressed control captures the pointer until the hand itself moves off it.

**Tests.** `test_a_click_counts_though_the_page_changes_under_it`, which failed before in Chromium at the icon, and in Firefox at the moved button.

**Cost.** None.
