# The swarm's checker saw half of a path

On ten machines, one call of 400 had a `silent_failure` in every run, and another a gap of 8 s in a partition. The simulator had neither.

The checker believes in a path between a cone and a symmetric NAT only when datagrams have come both ways. Each machine saw only those that came to its own members.
So a member with no other path seemed to have no host, and was also owed no media, which could have hidden real violations.

Each end now tells the others, once a second. The test is `Roles.KnowOfAPathBetweenHardNatsOnceBothEndsHaveToldOfIt`.
