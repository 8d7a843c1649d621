# `start` with another rendezvous forgot where its call was

**Found by** independent testing of [the fix before it](start-takes-silence-for-the-end.md).

**How it showed.** A founder leaves a call that goes on, and runs `start` with another rendezvous. It finds the call at the stored server, and then waits for ever at the given one.
If the others still probe her address she gets in, the stored server is overwritten, and her next `start` makes a second call. With `--state-dir` she waited likewise.

**Cause.** The given servers replaced the stored ones, in case they had moved. But each member has its own list, so the others stay where they were.

**Fix.** The run uses the stored servers and then the given ones, and stores both. A server that was not given is dropped only when this member leaves as the last, [if it has not answered in that run](sleeper-after-the-rendezvous-was-changed.md).
Dropping a silent one was rejected: it may be down for a moment, and be all that holds the call.

**Tests.** `test_stays_with_its_call_however_often_it_is_given_another_rendezvous` and `test_start_with_a_folder_finds_members_at_a_rendezvous_that_it_is_not_given`, which failed before.
`test_forgets_a_former_rendezvous_when_it_leaves_last` guards the way out.

**Cost.** After a move, the invite names the old server too until then, with a warning. Given servers that do not fit among 8 are left out meanwhile, but for one.
