# `start` makes a second call if the invite was replaced meanwhile (open)

**Found by** independent testing of the fixes to `start` and to replaced invites.

**How it shows.** The founder crashes, and another moderator replaces the invite. She runs `start` again with no `--state-dir`, and is
in a new, empty call while the meeting goes on. Nothing is lost: `join` with her old invite returns to it.

**Cause.** `start` asks the rendezvous under the secret that its folder holds, and takes an empty list for "over". The live call is
no longer listed there, so that a replaced invite gives away no address. It does look there for absent members, but answers only a
listed card, and may take 10 s to ask.

**Not fixed yet.** Listing the call under the old secret would undo that protection. The look-up has to be listed as the member, with
its real card, and wait to be called.

**Test.** `TestStartWithNoFolder::test_finds_its_call_after_the_invite_was_replaced`, an expected failure.
