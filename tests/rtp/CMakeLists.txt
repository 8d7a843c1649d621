pkg_check_modules(opus REQUIRED IMPORTED_TARGET opus)
lanternhall_test(rtp_tests lanternhall_rtp PkgConfig::opus)
