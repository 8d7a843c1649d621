find_package(fmt REQUIRED)
find_package(SQLite3 REQUIRED)
find_package(Threads REQUIRED)
lanternhall_library(lanternhall_runtime lanternhall_session lanternhall_webrtc fmt::fmt
                    SQLite::SQLite3 Threads::Threads)
