# A client of the public library and of the room. Nothing here is a dependency of the relay.
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
pkg_check_modules(meet_libraries REQUIRED IMPORTED_TARGET
  cpp-httplib gstreamer-app-1.0 gstreamer-sdp-1.0 gstreamer-video-1.0 gstreamer-webrtc-1.0 libsodium)

# The page is compiled in, so that the program needs no files beside it.
file(GLOB page_files CONFIGURE_DEPENDS page/*.* page/program/*)
foreach(path IN LISTS page_files)
  file(RELATIVE_PATH name ${CMAKE_CURRENT_SOURCE_DIR}/page ${path})
  file(READ ${path} text)
  string(APPEND page_entries "{\"${name}\", R\"embedded(${text})embedded\"},\n")
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
endforeach()
configure_file(server/page_files.cpp.in page_files.cpp @ONLY)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(lanternhall-meet ${sources} ${CMAKE_CURRENT_BINARY_DIR}/page_files.cpp)
set_target_properties(lanternhall-meet PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_include_directories(lanternhall-meet PRIVATE ${PROJECT_SOURCE_DIR})
target_compile_options(lanternhall-meet PRIVATE ${lanternhall_warnings})
target_compile_definitions(lanternhall-meet PRIVATE
  GST_USE_UNSTABLE_API LANTERNHALL_VERSION="${PROJECT_VERSION}")
target_link_libraries(lanternhall-meet PRIVATE
  CLI11::CLI11 fmt::fmt lanternhall::lanternhall lanternhall_room
  PkgConfig::meet_libraries)
