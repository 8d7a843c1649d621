# Pages run this as WebAssembly, which wasm/ builds. The native build is for its tests.
lanternhall_library(lanternhall_browser lanternhall_room lanternhall_json)
