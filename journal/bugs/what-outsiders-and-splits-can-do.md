# What a split allows

**Found by** the project's own list of what is trusted. Two more of that list are mended: [crowding](strangers-crowd-the-rendezvous.md) and [reflected probes](captured-request-reflects-probes.md).

Members who are cut off together go on hearing one of them who is muted or kicked meanwhile. [No design can prevent that](../beyond-any-design.md) while media goes on in a split, so it is a stated limit.
