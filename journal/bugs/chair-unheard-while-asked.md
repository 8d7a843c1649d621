# A chair in Firefox is unheard while she is asked to confirm

**Found** by a test from outside, in real browsers.

**How it showed.** While the page asked whether to remove someone, nobody heard the chair, though her button said "Mic on".

**Cause.** The page asked with `confirm()`. Firefox suspends a page's Workers and its AudioContext until that is answered.

**Fix.** `askFirst` asks in a dialog of the page's own, in every browser but Chromium. The tests no longer replace `window.confirm`, and answer the real question.

**What is left.** Chromium sends on during its own question, and keeps it, because the checks from outside can answer no other. With that question open for 15 s, the chair's sound had no gap over 0.3 s, chat was stored, and a newcomer got in, each measured once. But her page draws no pictures and opens no new connection until the answer. Deleting one line of `askFirst` ends that.

**Tests.** `test_a_chair_in_firefox_is_heard_while_she_is_asked`.

**Cost.** None.
