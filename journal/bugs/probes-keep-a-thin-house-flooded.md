# Repeated probes kept a thin house flooded (open in part)

**Found by** the random search, of whose failures it is the commonest: seed 701 call 5394, seed 703 call 3987, seed 713 calls 73 and 5358, and more.

**How it showed.** Three or four housemates on about 1 Mbit/s join a call of 25 to 55. For 5 s or more they have no host, or no audio in time.
Each is offered 500 to 800 kbit/s of probes.

**Cause.** Everyone greets a newcomer, and probes it again to spread each change of its own profile. Once the line is full, the answers
are late. A probe is then repeated within a round trip, and from the third on it is a whole hello, sent both directly and through a relay.
Each sender paces its own probes, but forty of them add up.

**Fix.** A link that nothing uses is retried at 50 ms for each member beyond twelve, and at most 1 s. A link that comes into use is retried as before, at once.
In 80 calls of 25 to 45 with such houses, 5 failed where 18 had, and audio on time rose from 0.963 to 0.990.

**What failed.** On 40 of those calls, of which 10 failed:

| change | failing calls |
| --- | --- |
| Slower retries for strangers only, the first guess | 7 to 9 |
| No relayed greeting in the first two tries | 8 |
| A quarter of the pace for unused links | 5 |
| Slower retries for every unused link, at 30 ms a member | 0 |

The last also slows small calls, which have no such trouble, and without a bound a call of 128 did not find itself within 15 s at 20% loss.
Beginning at ten members moved the timing of `Overload.OfASharedLinkEndsThoughFourTalk`, of twelve, and one of its seeds failed. That is not this
change's doing as far as 120 runs can tell (7 failed before, and 10 after), and beginning at twelve only left those calls as they were.
It was another bug, [mended later](crowd-returns-after-a-squeeze.md). That story now passes on each of 100 seeds, and on 40 at each size from 9 to 14, with the link's rate in proportion.

**Left.** Four members on 780 to 940 kbit/s still fail in most versions of their calls. The first round of greetings is already seconds of that line.
Members would have to greet each other only as they need to. `KnownIssue.AThinHouseHearsALargeCallAsSoonAsASmallOne` shows it: from 1 to 4 s after four
arrive on 1 Mbit/s, they get 0.9 of the audio in time in a call of 8, about 0.25 in one of 36, and none in one of 48.

Spreading the greetings over 250 ms for each member beyond sixteen raised that last share only to 0.22, and a mesh of 80 then no longer formed in 15 s, so it was dropped.
Probes are not the most of it. With that change, each housemate was sent this in its first second, in kbit/s: downlink trains 127, whole maps 90, cards 88, the log 69, and direct probes 68.

**Test.** `Greetings.AreNotRepeatedSoFastThatTheyKeepAThinHouseFlooded`.

**Cost.** In a call of 50, an unused link takes 1 s for each further try. So under loss the mesh forms later, and a dead member
that nobody sends to counts as unreachable some 5 s later.
