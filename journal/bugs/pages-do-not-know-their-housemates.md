# Pages do not know their housemates

**Found by** counting the traffic on the full link in the failing calls of `lanternhall search --pages --council servers --seed 7`. Six of eight had a household.

**Cause.** Housemates were found by their public address, and a page's card has only a made-up one. So tabs in one house timed their trains
over the LAN, and each read an uplink of 1.4 Mbit/s as 9 to 50 of its own. They then took children and the root's role.

**Fix.** A page puts the address at which STUN has seen it on its card. In two of those calls, audio on time rose from 7% to 82% and from 8% to 76%.
Over 900 other calls the gain is small: from 94.5% to 94.7%, and 16 violations became 15.

**Tests.** `ThinCall.TabsInOneHouseDivideItsUplinkAndDoNotTimeTheirLan` and `TwoPages.LearnTheirPublicAddressesFromTheirOwnOffers`. No real browsers have met behind one router.
