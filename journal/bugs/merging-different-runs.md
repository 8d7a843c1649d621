# `merge` added up shares of different runs

**Found by** independent testing of the tools.

**How it showed.** Shards of an edited scenario, of two releases, or of searches of two lengths gave one report with nothing
missing. A swarm's machines likewise played different files together. A search reported 0 changes of host an hour, which it
does not measure.

**Cause.** A run was known by its name, seed and scale.

**Fix.** Its plan has the release, and a digest of the parsed scenario, its traces and the calls chosen. The swarm's
fingerprint includes both. A rate with nothing measured is null.

**What failed, or was rejected.** A hash of the file alone would have missed traces and searches, and objected to a new
remark.

**Test.** `tests/sim/test_merging.py` and `test_machines_with_an_edited_scenario_say_so`.

**Cost.** Partial results of 0.3.0 still merge with each other, but not with new ones.
