# A newcomer was muted for another's former name

**Found by** independent testing of [the fix to orders](order-falls-on-the-wrong-person.md), which had caused it.

**How it showed.** A guest renamed from sam to samuel, and was then muted. Someone else joined as sam, and was heard by nobody.

**Cause.** A mute passes to whoever next takes the name. I had that follow former names too, but read their holder's mute as it is now.

**Fix.** A former name records whether it was given up under a mute, and loses that mark when the mute ends.

**Test.** `Orders.AMuteDoesNotPassToANameThatItsTargetHadBeforeIt`.

**Cost.** A byte for each former name in a snapshot.
