find_package(CLI11 REQUIRED)
lanternhall_library(lanternhall_arguments lanternhall_session CLI11::CLI11)
