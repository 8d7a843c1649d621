# Sleepers who are signed off hear late of the new host

**Found by** [the search of meetings](../search-of-meetings.md).

**How it showed.** After all had slept, some went just over 6 s without a host or sound.

**Cause.** The new host wrote only to its roster, so each learned of it from its own next knock, up to a second later.

**Fix.** The host tells those whom it has signed off how far the log has come.

**Cost.** One datagram for each.

**Tests.** `Search.ASeededSliceOfMeetingsLetsNothingAcrossAndDividesNobody`, whose call 69 failed.
