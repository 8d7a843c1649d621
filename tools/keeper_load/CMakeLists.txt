add_executable(keeper_load main.cpp)
target_compile_options(keeper_load PRIVATE ${lanternhall_warnings})
target_link_libraries(keeper_load PRIVATE lanternhall_runtime)
set_target_properties(keeper_load PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
