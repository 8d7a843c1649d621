# A laptop that wakes among phones ends all media

**Found** by independent testing of sleep. While the laptop slept, a phone that takes no children became the host, and so a root. After
the wake nobody had media, for good.

**Cause.** Both roots counted one member, so the laptop yielded to one that could not feed it. The host's role went back to the laptop, but
the phone reigned on, and its calls told the laptop that a root was alive.

**Fix.** A root that takes no children counts as having no member, and steps down when it stops hosting.

**Test.** `WakingLaptop.IsTheRootAgainAmongMembersThatFeedNobody`.

**Cost.** None.
