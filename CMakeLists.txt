cmake_minimum_required(VERSION 3.22)
project(lanternhall VERSION 0.1.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
# The static parts also go into the shared library, which exports only its public headers' names.
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()
option(LANTERNHALL_TESTS "Build the tests and benchmarks" ON)

find_package(PkgConfig REQUIRED)
include(cmake/parts.cmake)

if(NOT PROJECT_IS_TOP_LEVEL)
  # An application that fetches this project gets the library, and none of the tools' dependencies.
  if(NOT CMAKE_CXX_FLAGS MATCHES "(^| )-O")
    # With no build type nothing is optimised, and a relay would take several times the CPU.
    separate_arguments(release_flags UNIX_COMMAND "${CMAKE_CXX_FLAGS_RELEASE}")
    add_compile_options("$<$<CONFIG:>:${release_flags}>")
  endif()
  foreach(part core rtp runtime api)
    add_subdirectory(src/${part})
  endforeach()
  return()
endif()

file(GLOB parts CONFIGURE_DEPENDS src/*/CMakeLists.txt)
if(LANTERNHALL_TESTS)
  enable_testing()
  file(GLOB checks CONFIGURE_DEPENDS tests/*/CMakeLists.txt tools/*/CMakeLists.txt
       bench/*/CMakeLists.txt)
endif()
foreach(part IN LISTS parts checks)
  get_filename_component(folder ${part} DIRECTORY)
  add_subdirectory(${folder})
endforeach()
add_subdirectory(packaging)
