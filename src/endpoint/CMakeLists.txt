# Pages run this as WebAssembly, which wasm/ builds. The native build is for its tests.
if(LANTERNHALL_TESTS)
  pkg_check_modules(endpoint_libraries REQUIRED IMPORTED_TARGET opus speexdsp)
  lanternhall_library(lanternhall_endpoint lanternhall_room)
  target_link_libraries(lanternhall_endpoint PRIVATE PkgConfig::endpoint_libraries)
endif()
