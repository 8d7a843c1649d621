# A clock that was set aged all that a server stored

**Found by** a test from outside, of servers' clocks.

**How it showed.** A server booted 40 days behind, and NTP set it. At its next start it erased chat that was seconds old, and `records --idle-days 180 --remove` removed a call that had just met. One start ten years ahead stopped all expiry.

**Cause.** The date was read once a run, served as the stamp, and never fell.

**Fix.** Stamps come from `Calendar`, the server's own clock. See [the design](../what-a-server-believes.md).

**What is left.** Only [other clocks](lone-server-believes-a-leap.md) tell a date that is ahead from a long stop. None tells that from a right date after a store's whole life with an old one. A stop of up to a day counts at once.

**Tests.** `WrongDate.*` and `test_setting_the_clock_makes_no_call_idle`.

**Cost.** Store 3. Each shard reads the date once a second, and commits once an hour. A stop that ends in a boot with an old date does not count, so chat then expires that much later.

**Since 0.6.** [Proven time](../proven-time.md) has replaced this fix.
