# A speaker who had never met the root was heard by nobody

**Found by** the search: seed 882302 call 3917, at 04aea498.

**How it showed.** A call of 27 had no sound for 7.7 s, through two speakers in turn, and its listeners said `connected`.

**Cause.** The root and those speakers were behind symmetric NATs, had come in one crowd, and had yet to find a relay between them. A speaker whose path to the root is relayed or lost uploads through its parent.
One with no contact for the root at all did not. It sent only to the backup, which plays nothing.

**Fix.** It goes through its parent too, if that root is a member and its packets are arriving.

**Test.** `ASpeakerWhoHasNeverMetTheRoot.IsHeardThroughItsParent`: none of the audio before, and all of it now. The searched call passes.

**Cost.** None is known.
