find_package(fmt REQUIRED)
find_package(SQLite3 REQUIRED)
find_package(Threads REQUIRED)
lanternhall_library(lanternhall_runtime lanternhall_session fmt::fmt SQLite::SQLite3 Threads::Threads)
