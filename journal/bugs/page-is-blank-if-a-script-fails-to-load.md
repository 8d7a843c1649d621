# The page is blank if one of its scripts fails to load (open)

**Found by** a test from outside, in which Chromium gave up six of the page's requests in one load of nine. The test's network was still
getting its IPv6 addresses, which is the likely reason. Nine loads without IPv6 all worked.

**How it showed.** The page had only its heading, and said nothing. A phone that changes networks while it loads would see the same.

**Cause.** Every screen and every error is shown by `page.js`, which does not run unless all its imports have loaded.

**Not fixed.** `index.html` could hold a sentence that advises a reload, which the style shows after some seconds while the body has no `data-screen`.

**Test.** None yet.
