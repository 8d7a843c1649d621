# Members who restarted out of reach forked the call

**Found by** independent testing of the log. The documents had admitted it.

**How it showed.** Two of four lost their way to the others, and restarted. Both sides then acknowledged different lines at one
index. The same came of restarting after `replace_invite`, and while the rendezvous moved: no split was needed.

**Cause.** A restart wiped the memory of having had a host, which was all that told a split from next week's meeting. An empty
list at the rendezvous was then taken for an empty call, although it is also what an old invite or a new server shows.

**Fix.** None of its own. With [going on only by election](early-leaver-drops-acknowledged-events.md), too few voters elect nobody, whatever the rendezvous says.

**Tests.** `Council.TooFewDisksElectNobodyWhateverTheRendezvousSays`, which used to demand the new history, and
`Histories.ANewcomerIsNoVoterAndLearnsWhomTheCallWaitsFor`.

**Cost.** Restarting no longer gets the smaller part a host. It has to `start` a new call.
