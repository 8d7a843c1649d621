# `merge` added up shards of different old releases (open in part)

**Found by** independent testing of the operator's tools.

**How it showed.** A shard of 0.1.0 or of 0.2.0 merged with one of 0.3.0, though the manual says that releases must agree.

**Cause.** None of the three wrote its release, and all were read as having the same one.

**Fix.** Only 0.1.0 wrote format 1, so such a file is read as that release's.

**No fix is possible for 0.2.0 beside 0.3.0.** Both wrote format 2 with the same keys, as a shard of one scenario from each shows. Refusing all such files would
leave the shards of one run of 0.3.0 unmergeable. Files since 0.4.0 name their release.

**Test.** `Partial.OfVersionOneIsNotAddedToOneOfTheNextTwoReleases`, which failed before. `KnownIssue.ShardsOfTwoReleasesThatNamedNoneAreNotAddedUp` is the expected failure, on a shard from each.

**Cost.** None.

**Later.** `merge` now refuses to add up any shards that name no release. Each still opens by itself.
