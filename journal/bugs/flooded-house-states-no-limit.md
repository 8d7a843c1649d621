# A newcomer in a flooded house stated no limit

**Found by** the random search: seed 703 call 1866, seed 801 call 848, seed 106152 call 6792.

**How it showed.** Housemates on under 1 Mbit/s join a large call. One of them is sent full video and a fetched log at 1,500 kbit/s for seconds, and none has audio in time or a host.

**Cause.** A queue that is full before a member's first datagram passes for part of every path. Its soundings were lost in it too. They were then asked for again at once, and
after three it was taken that nobody could send one, which raises the rate.

**Fix.** A sounding that is lost along with 30% of everything else sets an unknown rate to what arrives, raises none, and is not repeated for 2 s. A member whose rate is unknown takes its housemate's.

| change, in 140 calls of 18 to 45 with such houses | failing calls | kept |
| --- | --- | --- |
| none | 33 | |
| lost soundings | 26 | yes |
| the housemate's rate | 21 | yes |
| retries of unused links back off further | 29 | no |
| changes of rate are not spread over unused links | 29 | no |
| no audio from a standby on a limited downlink | 32 | no |
| fewer datagrams in a repeated fetch; slower asks for cards | 36; 30 | no |

On 200 other calls the two together took 56 to 34, and three of the others on top to 26.

**Left.** The greetings of 25 to 55 members, and a feed for each housemate, are still twice such a line.

**Test.** `ANewcomerInAFloodedHouse.StatesALimitWithinSeconds`. Of 72 housemates, 52 stated none.

**Cost.** A newcomer that loses 30% at random, and loses its first sounding, gets small pictures for 2 s more.

**Later.** A second sounding of which only a few cars come counts too, along with 15% of everything else. One of 120 housemates then states none after 3 s, where two of 96 did.
