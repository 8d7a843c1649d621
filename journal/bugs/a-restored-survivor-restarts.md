# A restored survivor that restarts strands its partner

**Found by** a test from outside, of restores.

**How it showed.** One server was dead and one empty. The survivor was restored, and restarted once more before the empty one was up. That one then never answered.

**Cause.** The operator's word was kept only in memory.

**Fix.** It is stored until a partner has served beside it. After a restart it counts only for a partner that cannot have done so, since an old disk could otherwise bring the word back.

**Test.** `Vouching.TheOperatorsWordOutlastsARestart`.

**Cost.** None.
