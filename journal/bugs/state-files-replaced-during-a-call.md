# State files that were replaced during a call went unnoticed

**Found by** independent testing, with a program that writes files anew as sync programs do.

**How it showed.** The peer acknowledged lines into files that no longer had a name. The next run had none of them. A microphone that was switched off was on again.

**Cause.** Only the mark checked that its name still led to its open file. And closing SQLite deleted whichever journal had the name by then.

**Fix.** `Database` looks at its files before and after each transaction, so every user of it is covered. Their names must lead to the same inodes, and their sizes,
their headers and the journal's last frame header must be as it left them. Otherwise the write fails with a warning, as on a full disk, and closing leaves the files alone.
The file of switches is small and whole at each write, so it is simply opened again.

**What was rejected.** Times of change would show an overwrite more simply, but network drives and sync programs set them without changing a byte, and the peer would stop for nothing.
`SQLITE_FCNTL_HAS_MOVED` needs SQLite's own locks, and does not cover the journal. Going on in the new files would need proof that they hold our last write.

**Test.** `Displaced.*`. All but `ABackupThatChangesNoByteIsNoTrouble`, which guards against false alarms, failed before.

**Left.** A copy that is made before a write, and takes the name after it, lacks that write. It is an old copy like any other.
