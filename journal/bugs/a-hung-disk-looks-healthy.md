# A server with a hung disk looked healthy

**Found by** a test from outside, of monitoring.

**How it showed.** While syncs hung, stderr, `/healthz` and the metrics said that all was well. A start on a full disk served no metric of the keeper.

**Cause.** Only a failed write was reported, and `/healthz` was a constant.

**Fix.** A write or a shard that makes no progress for 10 s is told on stderr. That, a failing or full disk, an unmarked copy and 30 s without catching up give 503 with the cause, and `keeper_serving` 0. Every metric is always served. Catching up gets its 30 s because a script that starts three servers in turn may wait for each.

**Tests.** `test_a_disk_that_hangs_is_no_secret` and `test_a_start_on_a_full_disk_shows_in_health_and_metrics`.

**Cost.** A supervisor that restarts on a failed `/healthz` now does so during a long refill.
