# A member with `max_kbps` is made the root

**Found** by independent testing of the gallery. A member on a fast metered link asked for 300 kbit/s at most, outclassed the root, and sent 9,900.

**Cause.** A cap made a member offer no slots, but roots are chosen by uplink, and only the member's parent knew of the cap.

**Fix.** Each report to the root says whether the member is capped. Such a member outclasses nobody, comes last as a successor or backup, and a transfer that names it is
refused. A root that sets a cap hands over to a member that can carry the call. Where nobody else can be the root, the call comes before the cap.

**Tests.** `CappedMember` in `tests/stories/choice_of_seat_test.cpp`.

**Cost.** None: the flag shares a byte. With a byte of its own, timings moved by 0.1 ms, and one call of `Homes.HousematesShareOneUplinkAndDoNotMeasureTheirLan` lost 17% of
its frames in an unchanged tree: a talker on 4 Mbit/s withheld video from one of its two children for 13 s. That weakness is not this change's, and was not traced.
