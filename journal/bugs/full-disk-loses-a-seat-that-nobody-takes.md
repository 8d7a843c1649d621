# One full disk of three stops the call, if another was full a moment before

**Found** by independent testing of full disks. A guest's disk filled, then the host's, and the guest made room. Nothing was acknowledged again.

**Cause.** A voter that could not write lost its seat though nobody could take it. The council of two then needed the host's disk, also to seat the guest again.

**Fix.** It counts as absent, like a silent voter: it is replaced if anyone can, and otherwise keeps the seat. In a council of two it still goes, since the host can go on alone.

**Test.** `FullDisk.KeepsASeatThatNobodyElseCanTake`.

**Cost.** None: three seats with one full disk need the same two disks as a council of two.
