find_package(Boost 1.81 REQUIRED)
lanternhall_test(web_tests REAL_TIME lanternhall_web Boost::headers)
