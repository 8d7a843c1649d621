lanternhall_test(api_tests REAL_TIME lanternhall_api lanternhall_server)
# The shared library does not export it.
lanternhall_test_sources(api_tests ${PROJECT_SOURCE_DIR}/src/api/event_queue.cpp)
