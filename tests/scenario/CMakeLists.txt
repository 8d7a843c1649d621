find_package(absl REQUIRED)
lanternhall_test(scenario_tests lanternhall_scenario absl::strings)
target_compile_definitions(scenario_tests PRIVATE SCENARIOS="${PROJECT_SOURCE_DIR}/scenarios")
