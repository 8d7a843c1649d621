# `groups` made one server's fault everyone's

**Found by** a test from outside.

**How it showed.** It exited at its start, with all its servers, if one store was damaged or a dead machine's name was gone. SIGHUP stopped every server. A server whose name came to lead to the machine a few seconds late was never started. On a Debian machine whose name is 127.0.1.1 in `/etc/hosts`, its servers listened only there.

**Cause.** It looked each name up once, in its main loop, and had one path for all errors. It took any loopback address for a trial on one machine.

**Fix.** Each server has its own lookup, fault and retries. The program ends only if no server has ever run and none can. It treats SIGHUP as a server does. A name that leads to one of the loopback addresses which installers write is served on every address.

**Tests.** `test_a_damaged_store_and_a_name_that_is_gone_hold_up_no_other_server`, `test_a_server_starts_once_its_name_leads_here_and_a_hangup_stops_none` and `test_a_name_that_the_installer_put_on_loopback_is_served_on_every_address`.

**Cost.** It looks up the other machines' names every 5 s, unless `--host` is given.
