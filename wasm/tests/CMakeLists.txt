# The project's own tests on virtual time, built as the page is and run by Node.js.
set(from /usr/src/googletest)
outside_library(gmock_main HEADERS ${from}/googletest/include ${from}/googlemock/include
                OWN_HEADERS ${from}/googletest ${from}/googlemock
                SOURCES ${from}/googletest/src/gtest-all.cc ${from}/googlemock/src/gmock-all.cc
                        ${from}/googlemock/src/gmock_main.cc)
target_compile_definitions(gmock_main PUBLIC GTEST_HAS_EXCEPTIONS=0 GTEST_HAS_PTHREAD=0
                           GTEST_HAS_STREAM_REDIRECTION=0 GTEST_HAS_POSIX_RE=1 _WASI_EMULATED_SIGNAL)
portable_library(sim FOLDERS src/check src/scenario src/sim tests/support
                 EXCEPT "/src/(check/report|scenario/file|sim/fleet|sim/search)/"
                 USES endpoint gmock_main)
target_include_directories(sim PUBLIC ${root}/tests ${CMAKE_CURRENT_SOURCE_DIR})

add_library(test_headers OBJECT EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/support/runtime.cpp)
target_link_libraries(test_headers PUBLIC sim)
target_compile_options(test_headers PUBLIC -O0)
target_precompile_headers(test_headers PRIVATE ${root}/tests/support/story.h)

find_program(node node REQUIRED)
set(run ${node} ${CMAKE_CURRENT_LIST_DIR}/run.mjs)

# Those sources below tests/, but for any that match EXCEPT, as so many CTest tests.
function(portable_test name)
  cmake_parse_arguments(PARSE_ARGV 1 the "" "EXCEPT;SHARDS;SKIP" "SOURCES;USES")
  list(TRANSFORM the_SOURCES PREPEND ${root}/tests/)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${the_SOURCES})
  if(the_EXCEPT)
    list(FILTER sources EXCLUDE REGEX ${the_EXCEPT})
  endif()
  add_executable(${name} ${sources})
  target_link_libraries(${name} PRIVATE test_headers ${the_USES} wasi-emulated-signal)
  target_precompile_headers(${name} REUSE_FROM test_headers)
  math(EXPR last "${the_SHARDS} - 1")
  foreach(shard RANGE ${last})
    add_test(NAME ${name}-${shard} COMMAND ${run} $<TARGET_FILE:${name}> --gtest_brief=1
                                           --gtest_filter=-${the_SKIP})
    set_tests_properties(${name}-${shard} PROPERTIES
      ENVIRONMENT "GTEST_TOTAL_SHARDS=${the_SHARDS};GTEST_SHARD_INDEX=${shard}")
  endforeach()
endfunction()

# Two sources read scenario files. The stories that are skipped would take as long as all the rest,
# and differ from those only in volume.
string(JOIN : volume "ChatsASecond/*" "BusyChat.NoLineWaits*" "Seeds/BusyChatAtOnce.*"
       "LongBursts.OnEveryLink*" "DeepQueues.*" "UnheardMembers.Replace*"
       "ASharedLink.IsNotOverfilled*")
portable_test(stories SOURCES stories/*.cpp SHARDS 32 EXCEPT "/(known_overloads|thin_links)_test"
              SKIP ${volume})
# What only pages run, and what rests on libraries that differ here.
portable_test(parts SOURCES tab/*.cpp room/*.cpp endpoint/*.cpp link/crypto_test.cpp SHARDS 8
              USES endpoint)
