# The first fix for accounts threw out and forgot too much

**Found by** a test from outside, of that fix.

**How it showed.** After an outage of 40 s that everyone shared, all but the first to return were told that their grants had expired. After a kick and an unban, the account's other device was held at the lobby of an empty call, and was not given the chat that it had missed. An unbanned guest could never join with a moderator's grant that had no `iat`.

**Cause.** The first to return counted as someone who had begun a later meeting. The keeper forgot a barred device for good. Every kick outdated earlier grants, and a grant without `iat` is always earlier.

**Fix.** A meeting to which one of its own people has come back is still theirs. At an unban the host recalls the barred devices. The kick of a guest outdates only grants that have an `iat`. A first try let it outdate none, and `RandomPeople` showed that an unbanned guest could then moderate by a grant from before the kick.

**Tests.** In `People`: `AllWhoShareAnOutageOutlastTheirGrants`, `AfterAnUnbanTheirOtherDevice…` and `AKickOfAGuestOutdatesNoGrant…`.

**What is left.** If a newcomer is the first to reach the call after such an outage, it begins a later meeting, and members with expired grants must sign in again. A recall reaches only as far back as the host that gives it may read itself.
