# A thin speaker's only size freezes for seconds under heavy loss (open)

**Found by** the simulator, in `host-loss-wired` with `--untold`. Both calls that we traced have a speaker on 3 Mbit/s at 10% loss, whose video has one size.
Each depends on timing, so neither is sure to replay, and there is no test yet.

| call | gap | what the trace shows |
| --- | --- | --- |
| Seed 8101, `large:10`, under 0.4.0 | 4.8 s | The speaker sent 1,950 kbit/s with repair, and then uploaded no video for 3.7 s. Its path to the root was direct, so its symmetric NAT played no part. Probably a trial cut its budget to below the stream, but that is not confirmed |
| Seed 9101, `small:24` | 2.6 s | The speaker took in an orphan, since room allows a tenth for repair. Its upload and that feed then filled its uplink until the orphan moved, 1.9 s later |

A gap of 13 s in `small:123` of the second seed did not come back on the next build, and is untraced.

**What might mend it.** Room should allow for the repair that the measured loss needs, and a speaker's upload should go before the repairs of its feeds.
