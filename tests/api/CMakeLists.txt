lanternhall_test(api_tests lanternhall_api lanternhall_runtime)
# The shared library does not export it.
target_sources(api_tests PRIVATE ${PROJECT_SOURCE_DIR}/src/api/event_queue.cpp)
