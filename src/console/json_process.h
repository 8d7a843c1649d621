#pragma once

#include <sys/types.h>

#include <filesystem>

#include "json/json_events.h"
#include "runtime/os/event_loop.h"

namespace lanternhall {

// Another run of this program, driven through JSON lines. It never outlives its owner, even one
// that is killed. If it ends unasked, the loop throws std::runtime_error with its log.
class JsonProcess {
 public:
  JsonProcess(EventLoop& loop, std::vector<std::string> arguments, std::filesystem::path log,
              std::function<void(const Json&)> on_event);
  JsonProcess(const JsonProcess&) = delete;
  ~JsonProcess();

  // Dropped if the process has stopped reading.
  void send(const Json& request);
  void signal(int number) const;

 private:
  void read_events();

  std::filesystem::path log_;
  std::function<void(const Json&)> on_event_;
  Descriptor channel_;  // its stdin and stdout
  std::optional<Watch> watch_;
  pid_t pid_ = -1;
  std::string partial_line_;
};

}  // namespace lanternhall
