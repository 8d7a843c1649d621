# A member that lagged told someone who had been unbanned that they were kicked

**Cause.** Only the run that was kicked is told of a ban at once. The guest table also counted a join that was held, but not yet applied, as a member's newest run.
A member that held the unban and the new join, and had applied neither, so took the new run for the kicked one.

**Fix.** A held join does not name the newest run of someone who is banned.
