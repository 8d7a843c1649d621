find_package(absl REQUIRED)
find_package(fmt REQUIRED)
pkg_check_modules(toml REQUIRED IMPORTED_TARGET tomlplusplus)
lanternhall_library(lanternhall_scenario lanternhall_check absl::flat_hash_map
                    absl::inlined_vector absl::strings fmt::fmt PkgConfig::toml)
