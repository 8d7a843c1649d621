# Whoever joins during a server's restart has no sound

**Found** by a test from outside, in real browsers.

**How it showed.** Someone who pressed Join while the server was restarting got in, but neither heard nor was heard until a reload, under "Mic on".

**Cause.** The AudioWorklet's script was fetched at Join, and again for each new AudioContext. A recording fetched its clock in the same way. A failed load of the media Worker was final.

**Fix.** The media Worker fetches that script as it loads, and the page keeps it in a blob. A failed load is tried again every 2 s, and the buttons say "starting…" until it works. The recording's clock loads with the page.

**Tests.** `test_whoever_joins_while_the_server_restarts_hears_and_is_heard` and `test_sound_that_did_not_load_is_not_called_on_and_comes_later`.

**Cost.** The Content Security Policy allows scripts from `blob:`, which only the page's own scripts can make.
