find_package(absl REQUIRED)
find_package(Threads REQUIRED)
lanternhall_library(lanternhall_sim lanternhall_scenario lanternhall_core absl::strings
                    Threads::Threads)
