#pragma once

#include <gmock/gmock.h>

#include <cstdlib>
#include <filesystem>

#include "runtime/os/event_loop.h"

namespace lanternhall {

class ScratchFolder {
 public:
  ScratchFolder() {
    std::string name = testing::TempDir() + "lanternhall-XXXXXX";
    path_ = mkdtemp(name.data());
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ~ScratchFolder() { std::filesystem::remove_all(path_); }

  std::filesystem::path operator/(std::string_view name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

inline auto fails_with(const std::string& cause) {
  return testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(cause));
}

// Runs the loop until the condition holds. False if it never does.
inline bool run_until(EventLoop& loop, const std::function<bool()>& condition) {
  Timer patience(loop, [&] { loop.stop(); });
  patience.set(boot_time() + 20s);
  const BeforeWaiting check(loop, [&] {
    if (condition()) loop.stop();
  });
  loop.run();
  return condition();
}

}  // namespace lanternhall
