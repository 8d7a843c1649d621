find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(ZLIB REQUIRED)
lanternhall_library(lanternhall_check lanternhall_core absl::flat_hash_map absl::flat_hash_set
                    fmt::fmt nlohmann_json::nlohmann_json ZLIB::ZLIB)
# A page's own rule for how long sound waits. The rest of its endpoint needs the codecs.
target_sources(lanternhall_check PRIVATE ../endpoint/base/delay_estimator.cpp)
