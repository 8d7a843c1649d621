# An inherited mute left the devices on

**Found by** a test from outside.

**Symptom.** A muted guest came back on another device, and was still muted. The unmute then made her heard at once.

**Cause.** Only the event of a mute switched devices off, and a join that inherits a mute has none.

**Fix.** A join that makes this member muted switches its devices off too.

**Test.** `test_a_mute_that_a_new_device_inherits_switches_its_devices_off`.
