# GCC 12 sees overlaps in std::string that cannot happen (its bug 105329).
set(lanternhall_warnings -Wall -Wextra -Wshadow -Wno-missing-field-initializers
    $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)

# A static library of every source below the calling folder, linked to the given libraries.
# Any names after FOLDERS narrow it to those folders.
function(lanternhall_library name)
  cmake_parse_arguments(PARSE_ARGV 1 library "" "" FOLDERS)
  list(TRANSFORM library_FOLDERS APPEND /*.cpp)
  if(NOT library_FOLDERS)
    set(library_FOLDERS *.cpp)
  endif()
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${library_FOLDERS})
  add_library(${name} STATIC ${sources})
  target_include_directories(${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_compile_options(${name} PRIVATE ${lanternhall_warnings})
  if(CMAKE_INTERPROCEDURAL_OPTIMIZATION)
    # Machine code too, for the tests and for applications that link without this optimisation.
    target_compile_options(${name} PRIVATE $<$<CXX_COMPILER_ID:GNU>:-ffat-lto-objects>)
  endif()
  target_link_libraries(${name} PUBLIC ${library_UNPARSED_ARGUMENTS})
  if(TARGET library_headers)
    target_precompile_headers(${name} REUSE_FROM library_headers)
  endif()
endfunction()

# A test's body runs once, so optimising it costs more than it saves. Its helpers run often.
function(lanternhall_test_sources name)
  target_sources(${name} PRIVATE ${ARGN})
  foreach(source IN LISTS ARGN)
    if(source MATCHES "_test\\.cpp$")
      set_source_files_properties(${source} PROPERTIES COMPILE_OPTIONS "-O0;-pthread")
    else()
      set_source_files_properties(${source} PROPERTIES SKIP_PRECOMPILE_HEADERS ON)
    endif()
  endforeach()
endfunction()

# The linker keeps the first copy that it meets of each inline function. The libraries therefore
# come before the tests' bodies, or they would call the bodies' unoptimised copies.
function(link_optimised_code_first name)
  if(CMAKE_INTERPROCEDURAL_OPTIMIZATION)
    return()  # GCC's archives then list symbols that their machine code lacks, and are read twice.
  elseif(lanternhall_story IN_LIST ARGN OR lanternhall_sim IN_LIST ARGN)
    set(parts core check scenario sim)
  elseif(lanternhall_core IN_LIST ARGN)
    set(parts core)
  else()
    return()
  endif()
  list(TRANSFORM parts REPLACE ".+" "$<TARGET_FILE:lanternhall_\\0>")
  list(JOIN parts "," archives)
  target_link_options(${name} PRIVATE "LINKER:--whole-archive,${archives},--no-whole-archive")
endfunction()

# A GoogleTest program of every source below the calling folder, linked to the given libraries.
# With REAL_TIME among them, it uses real clocks or sockets, and runs when the machine is quiet.
function(lanternhall_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test REAL_TIME "" "")
  include(GoogleTest)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name})
  lanternhall_test_sources(${name} ${sources})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_options(${name} PRIVATE ${lanternhall_warnings})
  target_link_libraries(${name} PRIVATE GTest::gmock_main fmt::fmt ${test_UNPARSED_ARGUMENTS})
  if(lanternhall_story IN_LIST test_UNPARSED_ARGUMENTS)
    target_precompile_headers(${name} REUSE_FROM story_headers)
  else()
    target_precompile_headers(${name} REUSE_FROM test_headers)
  endif()
  # Optimising the whole core again for each test program would take longer than the tests.
  set_target_properties(${name} PROPERTIES INTERPROCEDURAL_OPTIMIZATION OFF)
  target_link_options(${name} PRIVATE -fno-lto)
  link_optimised_code_first(${name} ${test_UNPARSED_ARGUMENTS})
  set(properties ENVIRONMENT XDG_STATE_HOME=${CMAKE_BINARY_DIR}/test-home)
  if(test_REAL_TIME)
    list(APPEND properties LABELS real-time)
  endif()
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120
                       TEST_LIST discovered_tests PROPERTIES ${properties})
  if(NOT test_REAL_TIME)
    set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES
                 ${PROJECT_SOURCE_DIR}/cmake/slow_tests.cmake)
  endif()
endfunction()
