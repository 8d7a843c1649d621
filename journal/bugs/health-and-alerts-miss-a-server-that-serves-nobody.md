# Health and alerts missed a server that served nobody

**Found by** a test from outside.

**How it showed.** `/healthz` said `ok` for the first 30 s of a server that waited for its partners. No sample alert fired for a spoilt certificate, or for writes that were lost in a stop of over an hour.

**Cause.** The 30 s were meant for someone who starts three servers in turn and waits for each. The certificate's metric was missing while there was none. Prometheus's `increase()` counts nothing for a series' first sample.

**Fix.** One of three is healthy only while it serves. The certificate's metric is 0 without a certificate, and has an alert for that. The alert for lost writes also looks at a series that is new or has restarted. A loss that the start itself finds, from the machine's memory, is counted too.

**Tests.** `test_a_server_that_waits_for_the_others_is_not_healthy`, `test_a_missing_certificate_shows_in_the_metrics` and `tests/operating/alerts_test.yml`.

**Cost.** A script that starts three new servers must start all before it waits for any.
