# No server starts while a partner's name is gone

**Found by** a test from outside, of three servers.

**How it showed.** A restart failed while a dead machine's name did not resolve. Three servers on `[::]` never answered if one lacked IPv6.

**Cause.** Each name was looked up once, at the start, and only its first address of the socket's family was used.

**Fix.** A server follows its partners' names as members do. It starts without an address, prefers IPv4, and looks up a silent partner again and tries its other addresses.

**Test.** `tests/console/test_partners.py`.

**Cost.** A mistyped name is now told on stderr, and no longer ends the program.
