# A lone founder who joins from a second machine forks the call (open)

**Found by** independent testing of joining. Release 0.3.0 does it too.

**How it shows.** The founder waits alone, copies her state folder and identity to a second machine, and joins there while the first still runs. Both runs host,
say `connected`, and acknowledge different events at the same index. Guests land on one of them. After 30 s neither had stopped or warned.
If a guest has come before she copies the folder, one run stops, as it should.

**Cause,** by reading only. `Directory::enter` discards a card with this peer's own identity, so the two runs never learn of each other, although the rendezvous
lists the first. The copy is the only voter's whole log, and elects itself.

**Not fixed yet,** and no fix was tried. A run that finds another of its own identity listed has to reach it, or outwait its entry, before it stands.
That must not hold up every restart after a crash, which leaves such an entry too.

**Test.** `test_a_lone_founder_who_joins_from_a_second_machine_is_in_one_call`, an expected failure.
