find_package(fmt REQUIRED)
pkg_check_modules(webrtc_libraries REQUIRED IMPORTED_TARGET libssl libsrtp2)
lanternhall_library(lanternhall_webrtc lanternhall_core fmt::fmt PkgConfig::webrtc_libraries)
