find_package(fmt REQUIRED)
pkg_check_modules(opus REQUIRED IMPORTED_TARGET opus)
lanternhall_library(lanternhall_rtp lanternhall_core fmt::fmt)
target_link_libraries(lanternhall_rtp PRIVATE PkgConfig::opus)
