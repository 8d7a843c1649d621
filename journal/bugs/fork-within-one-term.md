# Two branches share a term, and a member of one takes the other for its own

**Found by** a test from outside, of a lone server whose file system is rolled back in place.

**How it showed.** A guest hosted and had ten lines acknowledged. After the rollback the earlier host woke and handed over, which used the guest's term again. The guest came back, said `connected`, and applied nothing.

**Cause.** Logs were compared by term and position, which holds only if no term is granted twice. A [random skip](old-keeper-disk-hides-a-fork.md) made that unlikely, but a transfer skipped nothing, and any other election collided once in 1,000 times.

**Fix.** Each council entry carries a 32-bit tag, made from the term and the host's boot id. The store and each snapshot know where the last 128 tags begin. Heartbeats and news carry the tag of each position that they name, and entries that are read from the keeper are compared byte for byte. A member also checks that a snapshot descends from its own log before it skips there, which it could not do before. The random skip is gone.

News from another branch used to stop whoever heard it, the host included. It now stops only a member that has no host while the sender has one.

| option | verdict |
| --- | --- |
| A much larger random skip | Users see terms, and each transfer would need one. |
| A checksum of the previous entry | A peer has none for the entry at its snapshot, and it says nothing of a snapshot's descent. |
| A tag only in the term's first entry | A peer that serves entries from its disk would have to search backwards for it. |

**Cost.** Up to 900 bytes in a snapshot. The present term's tag follows from what messages already say. Sending it anyway took a long catch-up to 908 kB, past its test's limit of 900. Tags collide once in 4 billion times. Descent goes unchecked for a member that is over 128 terms behind, and between two branches that release 0.5.0 wrote.

**Tests.** `TwoBranchesOfOneTerm.*`, `ASnapshotOfAnotherBranch.IsNotTakenForTheRestOfAMembersLog` and `models/reopening.pml`.
