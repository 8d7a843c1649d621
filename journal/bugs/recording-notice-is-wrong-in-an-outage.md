# In an outage, the page is wrong about its own recording

**Found by** a test from outside, of the page in an outage.

**How it showed.** While someone else recorded, a recording that waited looked as if it ran, and ended with no file and no word. One that had stopped still showed as "recorded by you".

**Cause.** The notice showed either the call's list or the wait, and took "you" from that list.

**Fix.** What it says of the user comes from the page's own recorder, beside the list. A recording that ends empty says so.

**Test.** `test_in_an_outage_the_page_says_whether_it_records`.

**Cost.** None.
