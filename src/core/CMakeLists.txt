pkg_check_modules(core_libraries REQUIRED IMPORTED_TARGET libsodium libcrypto libisal icu-uc icu-i18n)
find_package(nlohmann_json REQUIRED)
lanternhall_library(lanternhall_core PkgConfig::core_libraries)
target_link_libraries(lanternhall_core PRIVATE nlohmann_json::nlohmann_json)

# A faster AES-GCM than OpenSSL 3.0's, which exists only for x86-64.
find_library(ipsec_mb IPSec_MB)
if(ipsec_mb)
  target_compile_definitions(lanternhall_core PRIVATE LANTERNHALL_HAS_IPSEC_MB)
  target_link_libraries(lanternhall_core PUBLIC ${ipsec_mb})
endif()
