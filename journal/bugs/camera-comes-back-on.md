# A camera that was switched off comes back on

**Found** by a test from outside, in real browsers.

**How it showed.** The camera was on again after the browser had crashed, or after a housemate's visit. Every request to the server also carried members' names.

**Cause.** The switches were kept in cookies, which Chromium writes up to 30 s late. A press in the preview was noted under the name that the preview offered, whoever then joined.

**Fix.** A page that is a member keeps them in IndexedDB with strict durability, and moves the cookies of 0.5.0 there. "On" is noted only under the name that has joined, whatever its capitals. A device that this name left off goes off at Join, unless it was pressed in this preview. A first version forgot an "off" when the site's quota was full, so `localStorage` has those too. `lanternhall-meet` keeps its cookies, which stay on the machine, and only an "off" among them outlasts the browser.

**Tests.** `test_off_outlasts_a_crash_and_a_housemate_and_the_server_hears_no_name` and `test_what_release_0_5_0_kept_in_cookies_is_obeyed_and_moved`.

**Cost.** The preview waits for one read of the browser's storage. Old cookies reach the server once more, with the load that deletes them.
