# `start` missed a waiting guest that had lost one datagram

**Found by** independent testing of [the look under replaced invites](start-misses-a-guest-with-an-earlier-invite.md) on real processes, 8 of 12.

**How it showed.** A guest waits under a replaced invite, and one of its requests to the rendezvous is lost. `start` with no folder made a second call.

**Cause.** A guest that has waited long asks every 3 s and is kept for 5 s, so each lost request unlists it for about a second. `start` trusted one answer.

**Fix.** It looks under those invites again and again for 4.5 s, as it does under its own.

**Test.** `CallLookup.FindsOneWhoIsListedUnderAReplacedInviteOnlyAtTimes`.

**Cost.** After a call whose invite was replaced, a new one takes about 9.5 s to begin where it took 5.
