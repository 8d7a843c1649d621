# The libraries that the core uses, built from Debian's source packages. Debian has no WebAssembly
# builds of them, and their own build systems do not know this target. The headers of
# libsodium, ISA-L, fmt and nlohmann's JSON serve any machine, and are used as they are installed.
set(debian ${CMAKE_BINARY_DIR}/sources)
execute_process(COMMAND ${root}/tools/fetch-sources ${debian} bearssl icu libisal libsodium opus speexdsp
                COMMAND_ERROR_IS_FATAL ANY)

function(outside_library name)
  cmake_parse_arguments(PARSE_ARGV 1 the "" "" "SOURCES;HEADERS;OWN_HEADERS;DEFINES")
  file(GLOB sources ${the_SOURCES})
  add_library(${name} STATIC EXCLUDE_FROM_ALL ${sources})
  target_include_directories(${name} SYSTEM PUBLIC ${the_HEADERS} PRIVATE ${the_OWN_HEADERS})
  target_compile_definitions(${name} PRIVATE ${the_DEFINES})
  target_compile_options(${name} PRIVATE -w)
endfunction()

set(from ${debian}/libsodium/src/libsodium)
file(GLOB_RECURSE sodium_sources ${from}/*.c)
outside_library(sodium SOURCES ${sodium_sources} OWN_HEADERS ${from}/include/sodium /usr/include/sodium
                DEFINES CONFIGURED NATIVE_LITTLE_ENDIAN _WASI_EMULATED_SIGNAL)

set(from ${debian}/bearssl/src)
outside_library(bearssl HEADERS ${debian}/bearssl/inc OWN_HEADERS ${from}
                SOURCES ${from}/aead/gcm.c ${from}/symcipher/aes_ct64*.c
                        ${from}/hash/ghash_ctmul64.c ${from}/codec/*32le.c)

set(from ${debian}/libisal)
outside_library(isal SOURCES ${from}/erasure_code/ec_base*.c ${from}/crc/crc*base*.c
                OWN_HEADERS ${from}/include)

set(from ${debian}/opus)
outside_library(opus SOURCES ${from}/celt/*.c ${from}/silk/*.c ${from}/silk/float/*.c ${from}/src/*.c
                HEADERS ${from}/include OWN_HEADERS ${from}/celt ${from}/silk ${from}/silk/float
                DEFINES OPUS_BUILD VAR_ARRAYS HAVE_LRINTF)
get_target_property(sources opus SOURCES)
list(FILTER sources EXCLUDE REGEX "(_demo|_compare)\\.c$")
set_target_properties(opus PROPERTIES SOURCES "${sources}")

set(from ${debian}/speexdsp)
set(INCLUDE_STDINT "#include <stdint.h>")
foreach(bits 16 32)
  set(SIZE${bits} int${bits}_t)
  set(USIZE${bits} uint${bits}_t)
endforeach()
configure_file(${from}/include/speex/speexdsp_config_types.h.in speexdsp/speexdsp_config_types.h)
outside_library(speexdsp SOURCES ${from}/libspeexdsp/resample.c
                HEADERS ${from}/include ${CMAKE_BINARY_DIR}/speexdsp DEFINES FLOATING_POINT EXPORT=)

# Of ICU's 30 MB of data, names need only the tables of look-alike letters and of normal forms.
set(from ${debian}/icu/source)
file(GLOB icu_data ${from}/data/in/icudt*l.dat)
get_filename_component(icu_package ${icu_data} NAME_WE)
string(REGEX REPLACE "l$" "" icu_entry_point ${icu_package})
file(CONFIGURE OUTPUT icu/items.lst CONTENT "confusables.cfu\nnfkc.nrm\n")
find_program(icupkg icupkg PATHS /usr/sbin REQUIRED)
find_program(genccode genccode PATHS /usr/sbin REQUIRED)
add_custom_command(
  OUTPUT icu/data.c DEPENDS ${icu_data} WORKING_DIRECTORY ${CMAKE_BINARY_DIR}/icu
  COMMAND ${icupkg} --extract items.lst ${icu_data}
  COMMAND ${icupkg} --type l --add items.lst new ${icu_package}.dat
  COMMAND ${genccode} --quiet --filename data ${icu_package}.dat)
# Only what the linker takes, which its option --why-extract lists. All of common/ is 200 files.
set(icu_sources
    appendable bmpset bytesinkutil bytestream bytestrie characterproperties charstr cmemory cstring
    edits emojiprops loadednormalizer2impl localebuilder locid loclikely locmap normalizer2
    normalizer2impl parsepos patternprops propname putil resource ruleiter scriptset stringpiece uarrsort
    ubidi_props ucase uchar ucharstrie ucharstrieiterator ucln_cmn ucln_in ucmndata ucol_swp
    ucptrie udata udatamem udataswp uenum uhash uinvchar uloc uloc_keytype uloc_tag umapfile umath
    umutablecptrie umutex unames unifilt unifunct uniset uniset_props unisetspan unistr unistr_case
    uobject uprops uresbund uresdata uscript uscript_props uspoof uspoof_impl ustrcase ustrenum
    ustring ustrtrns utf_impl util utrace utrie2 utrie_swap uvector uvectr32)
list(TRANSFORM icu_sources REPLACE "(.+)" "${from}/*/\\1.cpp")
outside_library(icu SOURCES ${icu_sources} HEADERS ${from}/common ${from}/i18n
                DEFINES U_COMMON_IMPLEMENTATION U_I18N_IMPLEMENTATION U_HAVE_TZSET=0 U_HAVE_TZNAME=0
                        U_HAVE_TIMEZONE=0 U_HAVE_MMAP=0 U_ENABLE_DYLOAD=0 UCONFIG_NO_FILE_IO=1
                        UCONFIG_NO_BREAK_ITERATION=1 UCONFIG_NO_LEGACY_CONVERSION=1
                        UCONFIG_NO_IDNA=1 UCONFIG_NO_SERVICE=1)
target_compile_options(icu PRIVATE -Oz)
target_sources(icu PRIVATE icu/data.c)
set_source_files_properties(icu/data.c PROPERTIES COMPILE_OPTIONS --include=uchar.h
                            COMPILE_DEFINITIONS ${icu_package}_dat=${icu_entry_point}_dat)
target_precompile_headers(icu PRIVATE
  $<$<COMPILE_LANGUAGE:CXX>:${CMAKE_CURRENT_LIST_DIR}/support/one_thread.h>)
