find_package(Boost 1.81 REQUIRED)
find_package(ZLIB REQUIRED)
lanternhall_library(lanternhall_web lanternhall_runtime)
target_link_libraries(lanternhall_web PRIVATE Boost::headers ZLIB::ZLIB)
