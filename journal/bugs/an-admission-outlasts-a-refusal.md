# An admission outlasted the visitor's refusal

**Found by** a test from outside.

**How it showed.** A visitor under a member's name was admitted only to be told that the name was taken. Once that member had left, he walked through the locked door. In a call that demands grants, someone without one could also wait under the name of someone who had one, and so keep her out of the lobby.

**Cause.** An admission held until its visitor had joined. A visitor's letter has no room for a grant.

**Fix.** The host withdraws an admission when it refuses the visitor, or 30 s after it finds the name taken. The keeper tells a visitor that the call demands grants, and one that has none stops.

**Tests.** `People.AnAdmissionIsUsedUpByARefusal` and `People.OneWithoutAGrantIsToldSo…`.

**Cost.** A visitor without a grant may be listed for a moment. One whose account is banned is still refused only after `admit`.
