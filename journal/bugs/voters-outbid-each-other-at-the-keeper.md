# Two voters outbid each other at the keeper for ever

**Found by** `RandomFaults.BreakNoPromiseAndEndInOneHistory`, seed 500.

**How it showed.** A call whose council seats the keeper elected a host every ten seconds, and committed nothing.

**Cause.** A candidate shows the keeper's vote before it asks the members. In between it did not object to a rival's ballot, so the rival took a
higher term at the keeper. The first then won the members' votes, and could store nothing.

**Fix.** It objects for as long as its claim lasts. Objecting only at the claim's start was tried first, and was too short for that seed.

**Test.** That seed, which CI plays.

**Cost.** A candidate who cannot win holds the others off for up to 4 s.
