# CTest runs this after it has listed a program's tests. It starts the slow ones first, in this
# order, so that none is left running alone at the end. `make quick` leaves them out.
set(threaded_tests
    "Search.ASeededSlice"
    "Shipped.EndsWithNoViolation/(meetings|bursts|homes) ")
set(slow_tests
    "BusyChat.NoLineWaits"
    "ChatsASecond/EventDelivery"
    ${threaded_tests}
    "RandomFaults|Shipped.EndsWithNoViolation/gallery"
    "ARelayOfManyLayeredCameras"
    "HostLoss.AStallOfAnyLength"
    "Shipped"
    "BusyChat"
    "Random(Copies|Meetings)|DevicesAtRandom|ACappedUplink.DrainsAQueue|DeepQueues|UnheardMembers"
    "SilentCrowd"
    "LongBursts.OnEveryLink"
    "ALargeCall.OfTabs|ALargeGallery|ASharedLink.IsNotOverfilled"
    "HomeLinks.ACallBehindOneBottleneck"
    "KnownIssue.(AThinHouse|ChildrenLeave|AnUploadStops|AHostThatHears)"
    "Homes\\.")

list(JOIN slow_tests "|" slow)
list(FILTER discovered_tests INCLUDE REGEX "${slow}")
set(cost 1000)
foreach(pattern IN LISTS slow_tests)
  set(tests ${discovered_tests})
  list(FILTER tests INCLUDE REGEX "${pattern}")
  list(FILTER discovered_tests EXCLUDE REGEX "${pattern}")
  list(FIND threaded_tests "${pattern}" threaded)
  foreach(test IN LISTS tests)
    set_tests_properties("${test}" PROPERTIES LABELS slow COST ${cost})
    if(threaded GREATER_EQUAL 0)
      set_tests_properties("${test}" PROPERTIES PROCESSORS 4)  # as kThreads in tests/sim
    endif()
  endforeach()
  math(EXPR cost "${cost} - 1")
endforeach()
