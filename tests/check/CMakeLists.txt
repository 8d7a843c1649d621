lanternhall_test(check_tests lanternhall_check)
target_compile_definitions(check_tests PRIVATE DATA="${CMAKE_CURRENT_SOURCE_DIR}/data")
