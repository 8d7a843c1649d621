# Only `make fuzz` builds these, with clang. Other builds list them for the linter.
add_custom_target(fuzzers)
add_library(fuzz_room OBJECT EXCLUDE_FROM_ALL room.cpp)
target_include_directories(fuzz_room PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fuzz_room PUBLIC lanternhall_browser lanternhall_runtime)

foreach(name datagrams door endpoint gateway grant invite keeper minutes native_end page_messages
             rtp state_folder stored_state tab)
  add_executable(fuzz_${name} EXCLUDE_FROM_ALL ${name}.cpp)
  target_compile_options(fuzz_${name} PRIVATE ${lanternhall_warnings})
  target_link_libraries(fuzz_${name} PRIVATE fuzz_room)
  target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers fuzz_${name})
  if(FUZZ_SECONDS)
    math(EXPR timeout_s "${FUZZ_SECONDS} + 300")
    # The corpus stays in the build folder, so each run goes on from the last.
    file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/corpus/${name})
    add_test(NAME ${name} COMMAND fuzz_${name} corpus/${name} -max_total_time=${FUZZ_SECONDS}
                                  -timeout=20 -len_control=0 -max_len=400 -artifact_prefix=${name}-)
    set_tests_properties(${name} PROPERTIES TIMEOUT ${timeout_s})
  endif()
endforeach()
target_sources(fuzz_keeper PRIVATE ../keeper/bed.cpp)
target_sources(fuzz_endpoint PRIVATE ../endpoint/fake_page.cpp)
target_link_libraries(fuzz_endpoint PRIVATE lanternhall_endpoint)
