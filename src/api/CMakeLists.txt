add_library(lanternhall_api SHARED
  addresses.cpp c_api.cpp call.cpp event_queue.cpp owner.cpp splicer.cpp)
add_library(lanternhall::lanternhall ALIAS lanternhall_api)
set_target_properties(lanternhall_api PROPERTIES
  OUTPUT_NAME lanternhall
  EXPORT_NAME lanternhall
  VERSION ${PROJECT_VERSION}
  # Before 1.0, any minor version may change the binary interface.
  SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}
)
target_include_directories(lanternhall_api PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
# A project in C alone has no C++ compiler to ask this of.
target_compile_features(lanternhall_api INTERFACE $<$<BOOL:$<CXX_COMPILER_ID>>:cxx_std_20>)
target_compile_options(lanternhall_api PRIVATE ${lanternhall_warnings})
target_link_libraries(lanternhall_api PRIVATE lanternhall_runtime)
