#pragma once

// Names a function that a WebAssembly module takes from JavaScript, or gives it.
#ifdef __wasm__
#define LANTERNHALL_IMPORT(name) \
  __attribute__((import_module("page"), import_name(#name))) js_##name
#define LANTERNHALL_EXPORT(name) __attribute__((export_name(#name))) wasm_##name
#else
#define LANTERNHALL_IMPORT(name) js_##name
#define LANTERNHALL_EXPORT(name) wasm_##name
#endif
