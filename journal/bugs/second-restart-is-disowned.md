# A member who restarts twice in an outage is shut out once the host goes

**Found by** the search of meetings, once it checked who hears and reads whom in an outage.

**How it showed.** It was not heard and was shown no chat until the servers were back.

**Cause.** Its folder held the unsaved join of its previous run. Only a leader could tell it that this join had not been committed, and so had used no higher generations.

**Fix.** The witness that its listed run bore shows the same. A judgement that a leader once allowed also stands.

**Tests.** `RestartInAnOutage.OneWhoHasRestartedTwiceGetsChatOnceTheHostHasGone`.

**Cost.** None.
