# The page is blank if one of its scripts fails to load

**Found by** a test from outside, in which Chromium gave up six of the page's requests in one load of nine. The test's network was still
getting its IPv6 addresses, which is the likely reason. Nine loads without IPv6 all worked.

**How it showed.** The page had only its heading, and said nothing. A phone that changes networks while it loads would see the same.

**Cause.** Every screen and every error is shown by `page.js`, which does not run unless all its imports have loaded.

**Fix.** `index.html` holds a sentence that advises a reload, which the style shows after 3 s while the body has no `data-screen`.

**Test.** `test_a_link_that_was_cut_short_and_a_script_that_is_lost_are_explained` blocks one script.
