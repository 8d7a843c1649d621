# A client of the public library and of the room. Nothing here is a dependency of the relay.
find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
pkg_check_modules(meet_libraries REQUIRED IMPORTED_TARGET libsodium)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(lanternhall-meet ${sources})
set_target_properties(lanternhall-meet PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_include_directories(lanternhall-meet PRIVATE ${PROJECT_SOURCE_DIR})
target_compile_options(lanternhall-meet PRIVATE ${lanternhall_warnings})
target_compile_definitions(lanternhall-meet PRIVATE LANTERNHALL_VERSION="${PROJECT_VERSION}")
target_link_libraries(lanternhall-meet PRIVATE
  Boost::headers fmt::fmt lanternhall::lanternhall lanternhall_arguments lanternhall_room lanternhall_web
  PkgConfig::meet_libraries)
# It looks for the page beside itself, and `make page` builds that.
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/build-wasm/page ${PROJECT_BINARY_DIR}/page SYMBOLIC)
