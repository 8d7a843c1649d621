# A wrapped moderator's link is refused, and so is an invite beside its link

**Found by** a test from outside, of pasted invites.

**How it showed.** A link in two pieces was refused, with part of its key in the message. After a kick, the two lines of `/invite` were "more than one invite".

**Cause.** The pieces were joined only until the invite was whole, which is before the key. And a meeting's link has no code, so it differed from the invite.

**Fix.** Pieces are joined until the key is whole too, and no piece of a damaged link is shown. An invite agrees with one that only lacks its code, and the code is kept.

**Test.** `test_a_wrapped_moderators_link_opens_and_no_part_of_a_damaged_one_is_shown` and `Invite.KeepsItsCodeBesideItsMeetingsLink`.

**Cost.** None.
