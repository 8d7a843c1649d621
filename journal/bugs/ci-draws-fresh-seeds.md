# CI could fail a commit that it had passed

**Found by** a review of CI from outside.

**How it showed.** It had not yet. A fuzzer that met a rare input would have failed an unrelated change, and passed on the next run.

**Causes.** Each fuzzer drew a fresh seed and ran for 10 s, so its inputs depended on the seed and on the machine's speed. No input had over 400 bytes, and an edit could only begin within a message's first 256, so the limits of real sizes were never reached. The tests of real processes also drew their victims, and `impair` its losses, from fresh seeds.

**Fix.** CI plays a committed corpus and a fixed list of edits of it. libFuzzer's own `-seed` and `-runs` were not used, because its next input depends on the coverage of the last, and one target makes random keys and another has SQLite's random salts. Edits now reach any place, and can insert more than a datagram. A process test takes its seed from its name.

**What still varies.** Real processes have random keys, the kernel's NAT picks random ports, and timing decides which packet meets which draw.

**Cost.** CI no longer explores. `make fuzz-search` and `make soak` do.
