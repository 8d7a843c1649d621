# A mute of a former name did not hold for that name

**Found by** independent reading of the ledger, and then shown on real processes.

**How it showed.** Sam came back as max. A mute of sam was acknowledged, and he returned as sam with a new identity, and was heard.

**Cause.** A former name counted as muted only if its holder was muted at the rename.

**Fix.** An order carries the name through which it was aimed, as its target spelt it, and a mute marks that name too.

**Test.** `Aiming.AMuteOfAFormerNameHoldsForItsNextHolder`.

**Cost.** None.
