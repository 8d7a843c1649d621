find_package(absl REQUIRED)
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(lanternhall ${sources})
set_target_properties(lanternhall PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_compile_options(lanternhall PRIVATE ${lanternhall_warnings})
target_link_libraries(lanternhall PRIVATE
  absl::strings
  CLI11::CLI11
  fmt::fmt
  lanternhall_arguments
  lanternhall_check
  lanternhall_console
  lanternhall_demo
  lanternhall_runtime
  lanternhall_sim
  lanternhall_swarm
)
