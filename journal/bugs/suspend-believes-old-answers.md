# `suspend` believed old answers

**Found by** a test from outside.

**How it showed.** At a server that was cut off, it exited 0 and did nothing, or promised that the others would follow and then lost to an earlier `--lift`. Repeated after two minutes at healthy servers, it waited 20 s and blamed them.

**Cause.** The command wrote nothing if the server's own state was already the wanted one, and took the partners' last notices for its confirmation. It also counted up from a count that might be stale.

**Fix.** It first waits until it has all of one partner's notices since the command began, and changes nothing without that. It then always raises the count, so that only an answer to this command can confirm it. This needs no new message, so it works beside 0.6.0. See [the design](../commands-need-fresh-answers.md).

**Tests.** `SuspendedCall.IsNotConfirmedByWhatAPartnerSaidBeforeTheCommand`, `IsConfirmedAgainAfterItsRecordHasLeftMemory`, and `test_a_server_that_is_cut_off_suspends_nothing`.

**Cost.** Up to half a second more. A server that is alone, or cannot write, refuses.
