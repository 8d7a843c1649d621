cmake_minimum_required(VERSION 3.22)
project(greeter LANGUAGES C CXX)

set(LANTERNHALL_GIT "" CACHE STRING "Build Lanternhall from this git URL, not an installed package")
if(LANTERNHALL_GIT)
  include(FetchContent)
  FetchContent_Declare(lanternhall GIT_REPOSITORY ${LANTERNHALL_GIT} GIT_TAG main)
  FetchContent_MakeAvailable(lanternhall)
else()
  find_package(lanternhall 0.6 REQUIRED)
endif()

add_executable(greeter greeter.cpp)
target_link_libraries(greeter PRIVATE lanternhall::lanternhall)

add_executable(greeter-c greeter.c)
target_link_libraries(greeter-c PRIVATE lanternhall::lanternhall)
