find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
find_package(SQLite3 REQUIRED)
find_package(Threads REQUIRED)
lanternhall_library(lanternhall_runtime lanternhall_session lanternhall_webrtc fmt::fmt
                    SQLite::SQLite3 Threads::Threads FOLDERS net os ports session state)
target_link_libraries(lanternhall_runtime PRIVATE Boost::headers)
# A member, and an application that uses the library, has none of this.
if(PROJECT_IS_TOP_LEVEL)
  lanternhall_library(lanternhall_server lanternhall_runtime FOLDERS keeper server)
endif()
