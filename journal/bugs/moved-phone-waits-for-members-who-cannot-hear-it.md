# A phone that moved waited for members who could not hear it

**Found by** independent testing of calls of 30 with no public address, where a phone took up to 7.9 s to return from a change of address.

**Wrong guess.** The [slower retries of large calls](probes-keep-a-thin-house-flooded.md). The times are the same without them, and release 0.3 is as slow at times.
What matters is whether the phone joined within the last 30 s.

**Cause.** A phone that loses its paths first asks members that it still takes to be in reach through a relay. Only the anchors can hear it. Each question held 256 of its remaining
mappings for 6 s, as did one to an anchor that had none left itself, so it could not ask an anchor that would have agreed.

**Fix.** A question holds mappings only while its addressee is in reach, and for 2 s. The budget itself is still kept as each mapping is made.
In simulated calls of 24 homes and 6 phones, four of which move 6 s apart from 6 s after joining, these many of 72 returns took over 6 s:

| servers | before | after |
| --- | --- | --- |
| three | 12 | 4 |
| one | 22 | 7 |

With the first move after 35 s, none did, before or after.

**Test.** `PortHunt.KeepsItsLastMappingsForNobodyWhoDoesNotAnswer`.

**Cost.** A member that agrees late may find fewer than 256 mappings open, and is then less likely to hit one.

**Later.** The slowest still took up to 24 s, because hunts for second and third paths had spent the mappings of all three anchors. The random search also showed phones that had hunted for one parent after
another, and so had none of their own left after a restart (seed 107309, calls 1925 and 5402). A hunt for a member that is already in reach now leaves 416 mappings on the symmetric side. At an anchor it leaves 1,024,
unless that member has met nobody. Of 240 returns of such phones, with links alone on virtual time, these many took over 6 s:

| homes | three servers, before | after | one server, before | after |
| --- | --- | --- | --- | --- |
| 24 | 41 | 12 | 42 | 17 |
| 4 | 40 | 4 | 48 | 15 |
| 2 | 45 | 21 | 63 | 57 |

The tests are `PortHunt.AnchorsKeepMappingsForPhones*` and `.APhoneThatHasHuntedForOneHostAfterAnotherCanStillRestart`. A further direct path can come up to 30 s later. On 70 calls of
`no-public-address.toml` (seed 9001), frames on time went from 0.9997 to 0.9996, the p99 of delay from 166 to 174 ms, and that of the audio gap at a host's death from 205 to 207 ms.

**What failed.** A reserve of 416 at the anchors left 24 to 29 slow returns of 240. One of 1,280 at every home and 768 at the phone left one, but phones then lacked their three direct paths, and one gap at a host's death was 1,150 ms.

**Left.** First paths alone can spend the anchors' mappings, and a phone then waits for up to 25 s. Where the call has other homes, a spent anchor
could give way to one of them. That needs a field on the card, and has not been tried.

**Since then.** A first path takes 512 sockets and one anchor at a time, and about one wait in 100 is left, as a limit. [The design](../port-hunts.md#making-the-anchors-mappings-last) has the figures.
