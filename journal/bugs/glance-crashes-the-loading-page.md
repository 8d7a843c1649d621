# A glance at another tab crashed the loading page

**Found by** a test from outside, in Chromium.

**Cause.** Only three kinds of the page's messages waited for the WebAssembly module. The one about a hidden tab called a function that did not exist yet, which counts as a crash.

**Fix.** Every message waits for the module, in one place.

**Test.** `test_a_glance_at_another_tab_while_the_member_loads_does_no_harm`.
