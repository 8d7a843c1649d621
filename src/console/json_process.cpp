#include "console/json_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

namespace lanternhall {
namespace {

constexpr const char* kThisProgram = "/proc/self/exe";
constexpr int kCannotRun = 127;

// Runs between fork and exec, so it may only make system calls.
[[noreturn]] void become(char* const* argv, pid_t owner, int channel, int log) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != owner) _exit(kCannotRun);
  setpgid(0, 0);  // Ctrl-C is for the owner alone
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  dup2(channel, STDIN_FILENO);
  dup2(channel, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  execv(argv[0], argv);
  _exit(kCannotRun);
}

}  // namespace

JsonProcess::JsonProcess(EventLoop& loop, std::vector<std::string> arguments,
                         std::filesystem::path log, std::function<void(const Json&)> on_event)
    : log_(std::move(log)), on_event_(std::move(on_event)) {
  std::array<int, 2> ends{};
  checked(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "cannot make a channel");
  channel_ = Descriptor(ends[0]);
  const Descriptor far_end(ends[1]);
  const Descriptor log_file(
      checked(open(log_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), "cannot create a log"));
  watch_.emplace(loop, channel_.get(), [this] { read_events(); });

  arguments.insert(arguments.begin(), std::filesystem::read_symlink(kThisProgram));
  std::vector<char*> argv(arguments.size() + 1);
  std::ranges::transform(arguments, argv.begin(), [](std::string& word) { return word.data(); });
  const pid_t owner = getpid();
  pid_ = checked(fork(), "cannot start a process");
  if (pid_ == 0) become(argv.data(), owner, far_end.get(), log_file.get());
}

JsonProcess::~JsonProcess() {
  signal(SIGKILL);
  waitpid(pid_, nullptr, 0);
}

void JsonProcess::send(const Json& request) {
  const std::string line = request.dump() + '\n';
  ::send(channel_.get(), line.data(), line.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

void JsonProcess::signal(int number) const { kill(pid_, number); }

void JsonProcess::read_events() {
  std::array<char, 4096> chunk{};
  const ssize_t count = read(channel_.get(), chunk.data(), chunk.size());
  if (count <= 0) {
    std::string log;
    std::getline(std::ifstream(log_), log, '\0');
    throw std::runtime_error(
        fmt::format("the process of {} ended unasked. Its log:\n{}", log_.stem().string(), log));
  }
  partial_line_.append(chunk.data(), count);
  for (size_t end = 0; (end = partial_line_.find('\n')) != std::string::npos;) {
    const Json event = Json::parse(partial_line_.substr(0, end));
    partial_line_.erase(0, end + 1);
    on_event_(event);
  }
}

}  // namespace lanternhall
