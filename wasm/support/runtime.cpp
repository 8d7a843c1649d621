// What Debian's libraries for WebAssembly expect and do not have.
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <typeinfo>

extern "C" {

// The C++ library cannot unwind, so whatever throws ends the program.
void* __cxa_allocate_exception(size_t size) noexcept { return std::malloc(size); }

void __cxa_throw(void* /*exception*/, std::type_info* type, void* (* /*destructor*/)(void*)) {
  std::fprintf(stderr, "threw %s, which WebAssembly cannot catch\n", type->name());
  std::abort();
}

// The compiler's helpers for 128-bit numbers are built with a stack protector.
uintptr_t __stack_chk_guard = 0xff0a0000;
void __stack_chk_fail() { std::abort(); }

}  // extern "C"
