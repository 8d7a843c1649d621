# Events stayed two hours off after the host's clock was set

**Found by** a test from outside, of clocks.

**How it showed.** A laptop began a meeting two hours ahead, and NTP set it. Every later event was still dated two hours ahead.

**Cause.** The date was read once, at the start.

**Fix.** A host asks its platform for the date as it writes each entry, in programs and tabs.

**Tests.** `test_events_follow_the_hosts_clock_when_it_is_set`. No test sets a browser's clock.

**Cost.** `time_ms` can fall from one event to the next.
