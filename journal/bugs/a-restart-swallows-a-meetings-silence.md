# A restart swallowed a meeting's silence

**Found by** a test from outside.

**How it showed.** `meeting.silent` never came if a server restarted within 15 s of the last host's vanishing. With three servers, the restart of any one was enough.

**Cause.** Only a run that had heard a host could note its silence. The other two servers still believed that the restarted one heard the host, and left the report to it.

**Fix.** With a webhook, a server looks through its heads after a start, and notes the silence of each host that an earlier run heard and that has not come back. It first asks its partners whether anyone is connected there. A server also forgets which hosts a partner heard when that partner restarts. A row for each live call and minute would have spared the search, at 40,000 rows a minute.

**Tests.** `Webhook.ASilenceIsReportedThough*` and `AHostThatHasNotFoundARestartedServerAgainIsNotSilent`.

**Cost.** One pass over the heads after each start, at 1,024 a second in each shard. The first such pass also reports the silences that earlier restarts swallowed. Nothing is noted while a partner runs 0.6.0.
