lanternhall_test(story_tests lanternhall_story)

# A change of host is where the two councils differ most, so those stories run under both.
add_test(NAME ChangesOfHost.UnderACouncilOfMembers
         COMMAND story_tests "--gtest_filter=HostLoss.*:Transfer.*:Host/EachDisk.*:Host/EachTransferDeath.*:*Successor.*:*FullDisks*:*LeavingTogether.*:*SlowLeavers.*:*SlowDisks.*:*LongerPaths.ALive*:WhoIsHeard.*:Roots.*-*AStallOfAnyLength*:*UnderLossCopiesOfAudio*")
set_tests_properties(ChangesOfHost.UnderACouncilOfMembers PROPERTIES
                     ENVIRONMENT LANTERNHALL_COUNCIL=members LABELS slow COST 990)
