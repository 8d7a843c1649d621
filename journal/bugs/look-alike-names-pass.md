# Some look-alike names passed

**Found by** independent testing of names on real processes.

**How it showed.** "Carol" with a Greek lunate sigma for its C joined beside Carol. So did names with certain invisible characters.

**Cause.** Names were normalised (NFKC) and then mapped to their skeletons. Normalising turns the lunate sigma into an ordinary one, which looks like no C. And "not
drawn" meant only Unicode's default-ignorable characters, which leaves out some format characters and a few blank symbols.

**Fix.** Two names are alike if they are in either order of the two steps. Swapping them alone would trade one gap for another. All format and control characters that
draw nothing are dropped, with the known blank symbols. Hangul's fillers are a space in some fonts and nothing in others, so both readings are compared.

**Test.** `Names.LookAlikeByLettersThatNormalisingChangesAndByAllThatIsNotDrawn`.

**Cost.** Up to three times the work for each pair of names that are not plain ASCII, when someone joins.
