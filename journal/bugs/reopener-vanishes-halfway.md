# A meeting had no host once its reopener vanished

**Found by** a review of the keeper.

**How it showed.** The last host died between its ballot and its opening, and the others waited for a moderator.

**Cause.** Only the last host tried unasked, and only if every member answered, itself included.

**Fix.** A canvass says how far its sender can have acknowledged. After 5 s of silence that stands for its answer, and one other member tries, a moderator first. The rest pass the canvass on to that one, who may have been frozen when it came. A restored server lets a listed guest finish a reopening that it has voted for, and a silent connection's receipt outranks nobody.

**Test.** `ReopeningUnasked.IsFinishedByAnotherIfTheReopenerVanishesHalfway` and `AnAbandonedReopening.*`.

**Cost.** None. A host that dies before it has canvassed may hold events that nobody else has, so a moderator must still decide. So she must at a restored server, if the host dies before its ballot and only guests are left: that server cannot tell them from a guest who comes alone with an old log.
