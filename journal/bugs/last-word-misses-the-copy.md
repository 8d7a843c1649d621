# A last word missed the copy, which used indexes again

These were holes in [last words](founder-leaves-as-her-copy-starts.md), and cases of [an old folder on another machine](restored-machine-uses-indexes-again.md).

**Found by** independent testing of that fix on real processes, 3 of 3 for each story. The manual said that they could not happen.

**How it showed.** A lone founder copies her folder, and has more events acknowledged. The copy starts just after the first run's end, and resumes within 5 s.

| story | cause |
| --- | --- |
| She replaces the invite, and leaves or shuts the lid | Her place and her last word are under the new secret, which the copy lacks. A live run finds the copy by looking under replaced secrets, but holds no place there |
| A guest comes, and leaves just after her | A run that has heard of no twin leaves a word only if it is the last writer. Its older copy may be one though it is not |

**Fix.** The runs of one identity have a room of their own at the rendezvous, named by the identity's secret and the call's beacon. No invite changes it, and nobody else can find it. A run that would resume looks there with each
request that it sends. A run that ends leaves its word there too, if it has been the last writer or ends in a council of one or two. After a new invite, such a run also keeps a word there
while it is an anchor. At first only a host of one or two did, and a copy then went on beside a sleeping call of three. That word names no run, so it can make a copy wait and never ends a wait. It names only what is on disk, so the true folder always passes it.

**Tried first, and undone.** The guest's story alone, by a word in the call's room from every run that ends in a council of one or two. That keeps the run's address listed, and in two stories of `AfterAKick` a stranger was given it.

**Rejected.** A place under each replaced secret, of which there may be 1,024. It would also show the holders of those invites when the call meets.

**What is left.** A full server opens no such room. The word in the run's own place remains for that. A member of a larger call leaves no word unless it is an anchor, and has been the last writer in this run. A word from every anchor would take three more rooms for each call, where a server has two. And a word lasts 5 s, or 25 s after a crash or a sleep.

**Tests.** `LastWord.ACopyFromBefore*`, of which the three stories above were expected failures; `RandomCopies.NeverGiveAnIndexToTwoEventsAroundANewInvite`. `TheTrueFolderGoesOnAfterANewInviteAndACrash` and `AWordThatIsNotTheLastEndsNoWait` hold the other side.

**Cost.** A restarted host of one or two sends twice the requests until it resumes, and so does such an anchor while its invite is not the first. Each of those rooms stays for 25 s, and at a server of 0.3.0 or earlier it counts as a call.
