# The portable parts as WebAssembly. `make page` builds this beside the native build.
cmake_minimum_required(VERSION 3.22)
set(CMAKE_TOOLCHAIN_FILE ${CMAKE_CURRENT_LIST_DIR}/toolchain.cmake)
project(lanternhall_wasm LANGUAGES C CXX)
get_filename_component(root ${PROJECT_SOURCE_DIR} DIRECTORY)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXECUTABLE_SUFFIX .wasm)
set(CMAKE_EXECUTABLE_SUFFIX_CXX .wasm)
# Locales would be a twentieth of the download.
add_compile_definitions(FMT_HEADER_ONLY FMT_STATIC_THOUSANDS_SEPARATOR=44)
# Every browser that can join has these.
add_compile_options(-mbulk-memory -msign-ext -mnontrapping-fptoint)
# Precompiled headers hold no times, so that ccache can keep them.
add_compile_options(-O2 $<$<COMPILE_LANGUAGE:CXX>:-fignore-exceptions> "SHELL:-Xclang -fno-pch-timestamp")
# The stack comes first, so that an overflow traps and overwrites nothing.
add_link_options(LINKER:--stack-first,-z,stack-size=1048576)

option(LANTERNHALL_TESTS "Build the tests, which need GoogleTest's source and Node.js" OFF)
find_program(ccache ccache)
if(ccache)
  set(CMAKE_C_COMPILER_LAUNCHER env CCACHE_BASEDIR=${root} CCACHE_NOHASHDIR=1
      CCACHE_SLOPPINESS=pch_defines,time_macros ${ccache})
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CMAKE_C_COMPILER_LAUNCHER})
endif()

include(libraries.cmake)

# A library of every source below those folders, but for the sources that match EXCEPT.
function(portable_library name)
  cmake_parse_arguments(PARSE_ARGV 1 the "" "EXCEPT" "FOLDERS;USES")
  list(TRANSFORM the_FOLDERS REPLACE "(.+)" "${root}/\\1/*.cpp")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${the_FOLDERS})
  if(the_EXCEPT)
    list(FILTER sources EXCLUDE REGEX ${the_EXCEPT})
  endif()
  add_library(${name} STATIC EXCLUDE_FROM_ALL ${sources})
  target_include_directories(${name} PUBLIC ${root}/src ${root}/include)
  target_link_libraries(${name} PUBLIC ${the_USES})
  target_compile_options(${name} PRIVATE -Wall -Wno-missing-field-initializers)
  target_precompile_headers(${name} PRIVATE ${PROJECT_SOURCE_DIR}/support/precompiled.h)
endfunction()

add_library(runtime OBJECT support/runtime.cpp)
portable_library(core FOLDERS src/core EXCEPT "/(openssl|blockwise|ipsec_mb)_gcm.cpp$"
                 USES sodium bearssl isal icu)
portable_library(rtp FOLDERS src/rtp USES core opus)
portable_library(session FOLDERS src/session src/json src/room src/browser EXCEPT "/exports.cpp$" USES rtp)
portable_library(endpoint FOLDERS src/endpoint EXCEPT "/exports.cpp$" USES session speexdsp)
# A fifth less to download. The time goes into the ciphers and codecs, which keep -O2.
foreach(each core rtp session)
  target_compile_options(${each} PRIVATE -Oz)
endforeach()

# The member, and its page's sound and picture. Each runs in a Worker of its own.
add_executable(module ${root}/src/browser/exports.cpp)
target_link_libraries(module PRIVATE session runtime)
add_executable(media ${root}/src/endpoint/exports.cpp ${root}/src/endpoint/audio/exports.cpp)
target_link_libraries(media PRIVATE endpoint runtime)
# The names of functions would be a tenth of the download. Brotli takes seconds, so it runs here
# and not when a server starts.
foreach(each module media)
  target_compile_options(${each} PRIVATE -Oz)
  target_link_options(${each} PRIVATE -mexec-model=reactor LINKER:--strip-all)
  add_custom_command(TARGET ${each} POST_BUILD COMMAND brotli --force --best $<TARGET_FILE:${each}>)
endforeach()

# The folder that the rendezvous serves.
set(page ${CMAKE_BINARY_DIR}/page)
file(GLOB licences ${debian}/*/debian/copyright /usr/share/doc/wasi-libc/copyright
     /usr/share/doc/libc++-19-dev-wasm32/copyright /usr/share/doc/libfmt-dev/copyright
     /usr/share/doc/nlohmann-json3-dev/copyright /usr/share/doc/bootstrap-icons/copyright)
# Each of these takes in what it imports. Names are kept, so that a stack trace can be read.
set(bundles bundle/page.js bundle/page.css peer/worker/worker.js media/worker/worker.js)
add_custom_target(page ALL
  COMMAND ${CMAKE_COMMAND} -E rm -rf ${page}
  COMMAND ${CMAKE_COMMAND} -E copy_directory ${root}/meet/page ${page}
  COMMAND ${CMAKE_COMMAND} -DPAGE=${page}/index.html -DOUTPUT=${page}/icons.css
          -P ${PROJECT_SOURCE_DIR}/icons.cmake
  COMMAND ${CMAKE_COMMAND} -E chdir ${page} esbuild ${bundles} --bundle --format=esm --charset=utf8
          --minify-whitespace --minify-syntax --outdir=. --allow-overwrite --log-level=warning
  COMMAND ${CMAKE_COMMAND} -E chdir ${page} brotli --best ${bundles}
  COMMAND ${CMAKE_COMMAND} -E copy $<TARGET_FILE:module> ${page}/peer/core.wasm
  COMMAND ${CMAKE_COMMAND} -E copy $<TARGET_FILE:media> ${page}/media/media.wasm
  COMMAND ${CMAKE_COMMAND} -E copy $<TARGET_FILE:module>.br ${page}/peer/core.wasm.br
  COMMAND ${CMAKE_COMMAND} -E copy $<TARGET_FILE:media>.br ${page}/media/media.wasm.br
  COMMAND ${CMAKE_COMMAND} -E cat ${licences} > ${page}/licences.txt)

if(LANTERNHALL_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
