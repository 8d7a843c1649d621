# One bit in the note of the last `start` made a second call

**Found by** independent testing of damaged files.

**How it showed.** One bit flips in `last-start-NAME`. `start` with no folder silently makes a second call beside the live one, with the microphone on.

**Cause.** The note holds only the call's id, and an id that named no folder passed for a deleted folder. So did a note that was cut short, or had a wrong letter after its first digit.

**Fix.** The folders' names are the second copy. Ids are random, so a folder of that member whose id is the same in 12 of 16 digits is the one, and the note is written again.
With no such folder, a note that is not 16 digits is refused by name.

**What was rejected.** A checksum. It would not guard the notes that 0.3.0 wrote, and could only refuse.

**What is left.** Damage that turns five digits or more into other digits, and spoils none, passes for a deleted folder. Another call's folder is taken for a damaged note's about once in 10^11.

**Tests.** `test_finds_its_call_although_the_note_of_it_is_damaged` and `test_tells_a_note_that_is_cut_short_from_a_deleted_folder`, which failed before.

**Cost.** `start` lists the default folders. The note's format is unchanged.
