#pragma once

namespace lanternhall {

// Libraries choose their code by one instruction set, and take those that every real processor has
// with it for granted. An emulator can leave these out, and then only portable code runs.
inline bool libraries_can_choose_their_code() {
#ifdef __x86_64__
  static const bool whole = [] {
    __builtin_cpu_init();
    const bool implies = __builtin_cpu_supports("aes") || __builtin_cpu_supports("pclmul") ||
                         __builtin_cpu_supports("sse4.1");
    return !implies || (__builtin_cpu_supports("ssse3") && __builtin_cpu_supports("sse4.1"));
  }();
  return whole;
#else
  return true;
#endif
}

}  // namespace lanternhall
