# A relay's death seemed to leave a call without a host for 5.8 s

**Found by** a [comparison with 0.5.0](../cost-of-0.5.1.md): `sim scenarios/host-loss.toml --untold --seed 913377 --scale 0.01`.

**Cause.** The figure misleads. `StrikeMeter::review_host` dates a vacancy from the event that it is watching, though the host may have served for seconds since.
The vacancies in the traces at d62ee89e are these:

| call | reported, ms | the relay dies, s | the host ends, s | the next begins, s | between hosts, ms |
| --- | --- | --- | --- | --- | --- |
| `small:37` | 5,756 | 22.756 | 28.508 | 28.512 | 5 |
| `small:18` | 3,538 | 22.591 | 25.980 | 26.129 | 149 |
| `small:188` | 3,455 | 22.657 | 26.053 | 26.112 | 59 |

In each, at 10% loss, a member took the root from a living host, 0.6 to 3.2 s after the relay died. The host's role followed it.

**Not changed.** That needless change of root is open, and whether it is more frequent than in 0.5.0 was not measured. The meter is as it was: it can only overstate, and the rule of 6 s does not use it.
