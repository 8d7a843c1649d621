# The preview offered another member's name

**Found by** a test from outside with real tabs.

**How it showed.** A moderator opened a second tab under another name, and reloaded her first. Its preview offered the second name, and Join was
refused. Had the other tab been in another meeting, Join would have made her a new member with no rights.

**Cause.** A browser is one member for each name, but the page remembered only the last name that any tab had used.

**Fix.** The preview offers the name that this tab had, or else the last one in this meeting, or else the last one of all.

**Found with it.** The question before a removal promised that the person could not come back from the same device. Another name
defeats that, with the new link, or with the old one if the browser had joined under that name before. The question no longer promises it.
A line with 200 stacked accents painted over the lines above it, so each line is now clipped.

**Tests.** `test_the_preview_offers_the_name_that_makes_you_the_same_member` and `test_stacked_accents_do_not_paint_over_earlier_lines`.
