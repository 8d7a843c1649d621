# What makes this project's own builds quick. An application that fetches the library gets none of it.
# journal/ci-speed.md has the gain of each.

# For the edit-and-test loop: assertions stay on, and the simulator is still quick enough.
set(CMAKE_C_FLAGS_DEV -O1)
set(CMAKE_CXX_FLAGS_DEV -O1)

find_program(ccache ccache)
if(ccache)
  # Relative paths let checkouts share objects. The sloppiness is what precompiled headers need.
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1
      CCACHE_INODECACHE=1 CCACHE_SLOPPINESS=pch_defines,time_macros ${ccache})
endif()

# Precompiled headers can hide a missing include, which clang-tidy then finds, since it runs without
# them. Except for the stories, they hold only other projects' headers, so no edit rebuilds them.
set(standard_headers
    <algorithm> <array> <chrono> <cmath> <cstdint> <cstring> <deque> <functional> <map> <memory>
    <numeric> <optional> <set> <span> <string> <string_view> <tuple> <unordered_map> <utility>
    <variant> <vector>)

# clang wants -pthread on both sides of a precompiled header, and ccache wants no times in it.
add_compile_options("$<$<CXX_COMPILER_ID:Clang>:SHELL:-pthread -Xclang -fno-pch-timestamp>")

function(precompile name)
  file(CONFIGURE OUTPUT ${name}.cpp CONTENT "")
  add_library(${name} OBJECT EXCLUDE_FROM_ALL ${PROJECT_BINARY_DIR}/${name}.cpp)
  target_precompile_headers(${name} PRIVATE ${ARGN})
endfunction()

precompile(library_headers ${standard_headers})

if(LANTERNHALL_TESTS)
  find_package(fmt REQUIRED)
  find_package(GTest REQUIRED)
  function(precompile_for_tests name)
    precompile(${name} ${standard_headers} <filesystem> <fstream> <future> <thread> <fmt/format.h>
               <gmock/gmock.h> <gtest/gtest-spi.h> ${ARGN})
    # GCC uses a precompiled header only with the options that it was compiled with.
    target_link_libraries(${name} PRIVATE fmt::fmt GTest::gmock)
    target_compile_options(${name} PRIVATE -O0 -fPIE -pthread)
    set_target_properties(${name} PROPERTIES
      INTERPROCEDURAL_OPTIMIZATION OFF POSITION_INDEPENDENT_CODE OFF)
  endfunction()
  precompile_for_tests(test_headers <nlohmann/json.hpp>)
  # Every story includes story.h, so an edit that rebuilds this header would rebuild them all anyway.
  precompile_for_tests(story_headers <support/story.h>)
  target_include_directories(story_headers PRIVATE src tests)
endif()
