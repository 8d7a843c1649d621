# A transfer among phones ended video for a dozen members

**Found by** independent testing on real processes.

**How it showed.** Forty members on 3 Mbit/s, each with room for two children, all saw the talker. After `transfer_host`, 11 never saw it again.

**Cause.** The successor already had two children. The old root's other subtree was too deep to fit anywhere else in time, so it took
a third slot, without video. That is right for the moment, but three faults of the planner made it last.

- A slot without video was priced once, and not for each member below it. So those members seemed to have nothing to gain by moving.
- That price was 400, while one hop between thin uplinks costs about 145, and more near the deadline. A shallow place without video beat a deep one with it.
- Every child of an overfull parent was made to displace somebody, even a child that had video. That spoiled each plan, so none was worth its moves.

**Fix.** The map derives who is dark, and charges 1,200 for each. Audio that is too late costs eight times that. Only a dark member displaces
another, and only if the whole tree gains. Moves that bring video back are not rationed. Mending the first cause, or the first two, changed nothing in the story.

**Tests.** `SeatsWithVideo.ASubtreeThatATransferLeavesWithoutVideoGetsItBack` and `Advice.SplitsASubtreeWithoutVideoThatIsTooDeepToMoveWhole`.

**Left.** The subtree is still without video for the few rounds of advice that it takes to move it.
