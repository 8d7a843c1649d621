# A last word missed the copy, which used indexes again

**Open.** These are holes in [last words](founder-leaves-as-her-copy-starts.md), and cases of [an old folder on another machine](restored-machine-uses-indexes-again.md).

**Found by** independent testing of that fix on real processes, 3 of 3 for each story. The manual said that they could not happen.

**How it showed.** A lone founder copies her folder, and has more events acknowledged. The copy starts just after the first run's end, and resumes within 5 s.

| story | cause |
| --- | --- |
| She replaces the invite, and leaves or shuts the lid | Her place and her last word are under the new secret, which the copy lacks. A live run finds the copy by looking under replaced secrets, but holds no place there |
| A guest comes, and leaves just after her | A run that has heard of no twin leaves a word only if it is the last writer. Its older copy may be one though it is not |

**Tried, and undone.** A word from every run that ends in a council of one or two. It mends the guest's story, and `RandomCopies` passes on 2,000 fresh seeds. But in two stories of `AfterAKick`
a stranger with the old invite is then given an address. The likely cause, which was not traced, is that the kicked run leaves a word in the old room. It would also miss a founder who leaves a larger call.

**Not tried.** Holding a place under each replaced secret, of which there may be 1,024. Each would count as a call at the server.

**Tests.** `KnownIssueOfLastWords.ACopyFromBefore*`, expected failures.
