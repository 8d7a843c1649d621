lanternhall_test(sim_tests lanternhall_sim)
target_compile_definitions(sim_tests PRIVATE SCENARIOS="${PROJECT_SOURCE_DIR}/scenarios")
