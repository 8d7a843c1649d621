# `"microphone":null` switched the microphone on

**Found by** independent testing of the JSON lines.

**How it showed.** A client that writes unset fields as null switched its camera off, and its microphone went live.

**Cause.** `devices` shared the rule of `watch`, where null restores the default. A device's default is on.

**Fix.** A null leaves that device as it is. A request with nothing else is refused.

**Test.** `test_a_null_switches_no_device_on`.

**Cost.** A client that relied on null to switch a device on must send true.
