lanternhall_test(keeper_test lanternhall_core)
target_compile_definitions(keeper_test PRIVATE DATA="${CMAKE_CURRENT_SOURCE_DIR}")
