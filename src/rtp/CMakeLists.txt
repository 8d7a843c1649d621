find_package(fmt REQUIRED)
lanternhall_library(lanternhall_rtp lanternhall_core fmt::fmt)
