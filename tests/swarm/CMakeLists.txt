lanternhall_test(swarm_tests REAL_TIME lanternhall_swarm)
target_compile_definitions(swarm_tests PRIVATE SWARM_SCENARIOS="${PROJECT_SOURCE_DIR}/bench/swarm")
