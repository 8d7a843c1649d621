lanternhall_test(story_tests lanternhall_story)

# A change of host is where the two councils differ most, so those stories run under both.
string(JOIN : under_both HostLoss.* Transfer.* Host/EachDisk.* Host/EachTransferDeath.* *Successor.*
       *FullDisks* *LeavingTogether.* *SlowLeavers.* *SlowDisks.* *LongerPaths.ALive*
       *LongerPaths.ADead* Host/EachTransferMessage.* *LeavingHost.* HostWithoutRoom.*
       KickedFlooder.* *Sleepers.* LaggingModerator.* *Emptied.* LateEvents.* WhoIsHeard.* Roots.*)
add_test(NAME ChangesOfHost.UnderACouncilOfMembers
         COMMAND story_tests "--gtest_filter=${under_both}-*AStallOfAnyLength*:*UnderLossCopiesOfAudio*:*TheRootHasJoinedSince")
set_tests_properties(ChangesOfHost.UnderACouncilOfMembers PROPERTIES
                     ENVIRONMENT LANTERNHALL_COUNCIL=members LABELS slow COST 990)
