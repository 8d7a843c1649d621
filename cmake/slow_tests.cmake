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
    "Shipped|OutageOfEveryServer"
    "BusyChat"
    "Random(Copies|Meetings|Operator)|DevicesAtRandom|ACappedUplink.DrainsAQueue|DeepQueues|UnheardMembers"
    "SilentCrowd"
    "LongBursts.OnEveryLink"
    "ALargeCall.OfTabs|ALargeGallery|ASharedLink.IsNotOverfilled"
    "HomeLinks.ACallBehindOneBottleneck"
    "KnownIssue.(AThinHouse|ChildrenLeave|AnUploadStops|AHostThatHears)"
    "Homes\\.")
# These slow tests measure a rate over many calls, or repeat another test's kind of work at a larger
# size or on more seeds. Under the sanitizers they would take two minutes of every core, so a run that
# also tests the optimised build leaves them to that build.
string(JOIN "|" volume_tests
       "Shipped" "OutageOfEveryServer" "ChatsASecond/" "BusyChat.NoLineWaits" "BusyChatAtOnce"
       "LongBursts.OnEveryLink" "^DeepQueues" "UnheardMembers.Replace"
       "ASharedLink.IsNotOverfilled")
# One of each kind of workload among them stays with the sanitizers.
string(JOIN "|" samples_of_volume
       "Shipped.EndsWithNoViolation/(real_calls|pages|top_of_the_hour|homes|half_finished) "
       "Shipped.EndsWithNoViolation/(endings|handoff|cellular|thin_listeners|regional_outage) "
       "BusyChatAtOnce.*/1( |$)")

list(JOIN slow_tests "|" slow)
list(FILTER discovered_tests INCLUDE REGEX "${slow}")
set(cost 1000)
foreach(pattern IN LISTS slow_tests)
  set(tests ${discovered_tests})
  list(FILTER tests INCLUDE REGEX "${pattern}")
  list(FILTER discovered_tests EXCLUDE REGEX "${pattern}")
  list(FIND threaded_tests "${pattern}" threaded)
  foreach(test IN LISTS tests)
    set(labels slow)
    if(test MATCHES "${volume_tests}" AND NOT test MATCHES "${samples_of_volume}")
      list(APPEND labels volume)
    endif()
    set_tests_properties("${test}" PROPERTIES LABELS "${labels}" COST ${cost})
    if(threaded GREATER_EQUAL 0)
      set_tests_properties("${test}" PROPERTIES PROCESSORS 4)  # as kThreads in tests/sim
    endif()
  endforeach()
  math(EXPR cost "${cost} - 1")
endforeach()
