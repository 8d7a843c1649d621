find_package(GTest REQUIRED)
lanternhall_library(lanternhall_story lanternhall_sim GTest::gmock)
target_include_directories(lanternhall_story PUBLIC ${PROJECT_SOURCE_DIR}/tests)
