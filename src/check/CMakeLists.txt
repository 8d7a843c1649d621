find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(ZLIB REQUIRED)
lanternhall_library(lanternhall_check lanternhall_core fmt::fmt nlohmann_json::nlohmann_json ZLIB::ZLIB)
