find_package(nlohmann_json REQUIRED)
    lanternhall_library(lanternhall_room lanternhall_session nlohmann_json::nlohmann_json)
