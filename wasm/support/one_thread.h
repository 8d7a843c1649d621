// Debian's C++ library for WebAssembly has no threads, and ICU needs these few names from it.
#pragma once

#include <mutex>

namespace std {

struct mutex {
  void lock() {}
  void unlock() {}
};

template <class Mutex>
struct lone_lock {
  explicit lone_lock(Mutex& /*mutex*/) {}
};

struct condition_variable {
  template <class Lock>
  void wait(Lock& /*lock*/) {}
  void notify_all() {}
};

}  // namespace std

#define unique_lock lone_lock
