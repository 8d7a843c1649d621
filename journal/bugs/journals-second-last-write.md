# Damage to the journal's second-last write passed, and a power cut passed for damage

**Found by** independent testing with flipped bits. The second fault came from our own reading of the first one's fix.

**How it showed.** After a crash, one bit is flipped in the header of the frame that ends the second-last write. The folder opened without a word, and lacked two synced writes.
The other way round, a power cut that spared one sector of a reused journal made a sound folder "damaged", and the documented repair then deletes it.

**Cause.** Damage is [proved by a frame that continues a commit](damage-passed-for-a-new-folder.md). For the second-last write there is only one such pair, and the check believed
the commit's own header: its salts, its checksum and the word that makes it a commit. In one frame of 64 a sector ends just after that word, so a torn write can show an old commit word beside a new checksum.

**Fix.** The next frame may continue the commit's stored checksum or its computed one, whatever its salts. A commit word that has lost its only bit is found by the checksum.
Where a sector ends after that word, it counts only if a checksum confirms it.

That at first let any damage to such a frame's page pass, which had been reported before. The checksum can be run backwards, and gives the only words that would fit at each place. So the commit
now counts too if one flipped bit explains the page, and no torn write of one sector does. Trying the bit alone is not enough: an older page number and commit word can add up to the same.

Wider damage to that page still had the bytes of a torn write. So every write now holds the database's first page, which SQLite never puts into one write twice. If the broken write has shown that page, and
the frames that continue the doubtful commit show it again, they are of a later write. The rule needs no version: in an earlier release's journal it only applies less often.
At first even a write that changed nothing got that page, so a restart on a full disk failed (`StateFolder.NeedsNoRoomToChangeNothing`).

**What is left.** If the whole header is gone, the bytes are those of a torn write. So they are for a doubtful commit in an earlier release's journal, or if the last write was cut short before its first page.
Calling that damage would refuse sound folders. A journal that is never reused would have no older commit words, but each write would then grow a file.

The folder opens without its last two writes, as an old copy. With three voters or more, one wrong disk loses no acknowledged event. A host of one or two is stopped by its
[mark](restored-folder-uses-indexes-again.md). It takes a second wrong disk, or a lost mark, to lose an event and use its index again, as with damage to the very last write.

**Tests.** `Damage.ToAnyBitOfTheSecondLastWritesFrameHeadersIsFound`, `Damage.IsNotSeenWhereAPowerCutHasSparedOneSectorOfAJournalThatIsUsedAgain` and `DamageAtASectorsEnd.ToOneBitOfThePageIsFound`, which all failed before.
`DamageAtASectorsEnd.ToAWholeSectorOfThePageIsFound` was an expected failure. `Damage.IsNotSeenWhereAPowerCutHasSparedTwoSectorsOfOneFrame` fails if the first page is not asked for.

**Cost.** At the start, up to 24 more checksums for each frame that does not add up. Each write is one frame of 1,048 bytes longer, so a journal of small writes is full up to twice as soon. A write still takes one sync.
