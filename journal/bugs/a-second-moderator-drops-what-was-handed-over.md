# A second moderator dropped what had been handed over

**Found by** a test from outside, before this release. [The draft](../what-a-reopening-counts.md) had caused it.

**How it showed.** A guest handed his line to the chair's waiting reopening, and left. A co-chair then forced the reopening with the chair present, and the line was lost. It was also lost if the chair restarted and then forced it.

**Cause.** The line was only in the chair's draft, which she neither offered to others nor stored.

**Fix.** Only a moderator can delete chat, so the draft is written once no moderator is awaited, unless it has a gap. A canvass also says whether its reopening will wait. If it will not, whoever has a draft takes in the asker's log, writes the draft, and only then answers.

**Cost.** That delays a forced reopening by a round. If the round takes over 4 s, the answer is given without the draft. A restart while a moderator is still awaited drops the draft, and the reopening then names its sources again.

**Tests.** `ALineThatWasHandedOver.*`.
