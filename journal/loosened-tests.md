# Tests that were loosened on the way to 0.6.0

A second reader, who wrote none of these changes, found each in the history and judged it. A change is *confirmed* if the product's promise or design changed with it, and the test still holds the product to that. It is *restored* if the earlier check is back.

## Wider limits

| test | commit | verdict |
| --- | --- | --- |
| `AnIdleHost.StaysConfirmedWhicheverServerDies`, from 1,300 to 2,150 ms | 05fb08be | Confirmed. An idle host used to ask every second. It now asks one server every 1.55 s, as docs/keeper.md says, and may need 300 ms to ask a second. The test's own slack is 300 ms, as it was. The promised 6 s are tested elsewhere. |
| `AStrangerWhoFindsNobody…` and two tests of `Reopening`, to `kVisitorsWait` | 13e1006c | Confirmed, as a cost in availability. A guest's line waits while a moderator could still reopen the call without it, so an earlier answer could be a loss. docs/councils.md states the wait, which ends once a call has the rules of 0.6.1. The stranger's join has its old limit. |
| `PictureGap.WhoeverTakesADeadRootsFloor…`, by 44 ms | ed734857 | Confirmed. The limit is counted from the gap in the sound, which that commit shortened by one trip of 44 ms. The new root, whose sound makes no such trip, got nothing more. |
| The operating test's limit on a step, from 600 to 2,400 s | cf760512 | Confirmed. It only ends a hang on emulated machines, and no promise rests on it. |
| `MeetingGoesOn.UnderANewcomer…`, from 2,560 to 1,650 ms | 7c483a3a, 53551cf3 | Confirmed. Four fixed head starts met the race at one phase of the host's retries. The test now searches for the race to within 2 ms, and checks both of its sides. Its limit follows from two timers. |

## Easier stories

| test | commit | verdict |
| --- | --- | --- |
| Two of `ACleanCall`, with twice the bursts | 55b81995 | Confirmed. That one short burst teaches nothing is the purpose of the commit, and `OneOrdinaryBurstOfLoss.DoesNotMakeTheBackupWaitLonger` demands it. The old stories demand the opposite. The price is a needless takeover at the first long burst. |
| `AServerThatIsFilledJustAfterALongStopErasesLate…` | 8657bde7 | It is an added test, and the strict one stands beside it. But it pins a weakness. A server that copies chat before its partners' stop has been stated keeps that chat too long. docs/servers.md says so, and it is not mended. |
| `test_one_that_returns…`, and two outages | 969ed596 | Already restored by 8657bde7, which plays both the mute and the partition, and both long outages. The muted presenter shares its slide anew, since a mute now switches its devices off. |
| `AnUnaskedReopening.UsesNoIndexOfAnEventThatItNeverSaw`, with a join for a line | 13e1006c | Confirmed. Such a line was no longer acknowledged, and `LosesNoLineOfAVisitor` came to test that. The work on reopenings for 0.6.1 has since rewritten these stories. |
| `ACrowdOfTabs.CallsFewMembersOnItsWayIn`, with phones | dfdc782b | Restored. The phones were needed to make it fail without its fix, but the tabs need not have gone. It now plays both. |
| `WhoIsHeard.NotOneThatMissedItsMuteThoughTheRootHasJoinedSince`, with paused servers | 26a67972 | Confirmed. The story is about a member who knows of neither its mute nor its unmute. One who has read both at the servers may speak. |
| `LongBursts.ThatUnseatTheRoot…` | 1bcc59e4 | Confirmed. It waits for a transfer of the host, in which nobody hosts for a moment. The exception came from asking for the parent of nobody. That no host begins during the bursts is still asserted. |

## Dropped checks

| check | commit | verdict |
| --- | --- | --- |
| test_known_calls.py | 8b2d7fe0, 6dfec8d0 | Confirmed, but a bug has no test. The file pinned calls of the search as strict expected failures, so any change of timing failed CI. One call got a story. The other showed two roots, is only partly traced, and stays among the known issues. |
| test_released_folders.py, on stand-ins and absent members' mutes | fd5f6421 | Confirmed. A new meeting chooses its own stand-in, and appointments are still compared. No archive that the test opens has an absent member who is muted or a moderator, so that comparison had nothing to find. |
| `Loudspeaker.ItsQueueGrowsAfterAStallAndShrinksAgain` | 1f5e8d79 | Restored for the mixer, which replaced that queue: `Mixer.PlaysWithoutGapsAfterAStallAndGivesTheDelayBack`. |
| Most browser tests run only against the sanitized build | dde8f094 | Confirmed. Both builds serve the same WebAssembly. Four files still put the optimised server and program before browsers. A fault that only GCC's optimiser shows, on a path that only the other files take, would be missed. |
| The label `volume` | | Confirmed. All those tests run in the optimised build, and a sample of each kind under the sanitizers. |

## Tests that excuse themselves

| test | verdict |
| --- | --- |
| test_growing.py | Narrowed. A lag of 200 ms anywhere in the run waived the limit of 2 s for all waits, and the test passed in silence. It now excuses only the waits that it overlaps. |
| test_demo.py | Confirmed. It skips, and does not pass, and only if the fourth promise broke while the demo itself was stalled for over half of that promise's limit. Another test shows that a gap fails the demo. |
| Tests that need user namespaces | Confirmed. They cannot run without them, and pytest lists each skip with its reason. A machine that runs CI must allow namespaces, and nothing checks that. |
| The browser benchmark's spare cores | Confirmed. It starts there the browser that it has itself killed, which in life is on another machine, and only after it has taken that death's gaps. |

## The checkers' excuses

| excuse | commit | verdict |
| --- | --- | --- |
| A meeting may end early if all who were present have asked to leave | 9d215dd8 | Confirmed. Everyone's goodbye ends a meeting, and the checker knows of the goodbyes from the plan. One who stays keeps the rule in force. |
| Six hours with nobody but services count as six without a host | ce46cd64 | Confirmed. That is the rule which the commit gave the product. The time is counted from the log's last person, and the plan says who is a service. |
| Time in which a service hosts and has no person with it counts as time with no host | 384cb4fa | Narrowed. It went by the people's own word that they were disconnected, and now goes by the true paths. |
| No unasked reopening is owed while a member runs on an old or empty folder | 4809f833 | Confirmed. That folder cannot answer for the lost one, and the plan says which folders were lost. |
| The meters leave out savers and sound-only members | | Confirmed. Only the figures for pictures do. Savers have `savers_talker_seen`, and the sound of both kinds is counted. |
| Five excuses in a judge of random calls | | No verdict. That judge is not in the repository or its history. |
