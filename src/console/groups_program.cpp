#include "console/groups_program.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <map>

#include "console/signals.h"
#include "core/crypto/cipher_suite.h"
#include "runtime/keeper/folder.h"
#include "runtime/net/addresses.h"
#include "runtime/os/files.h"
#include "runtime/os/or_throw.h"
#include "session/text.h"
#include "web/groups_file.h"

namespace lanternhall {
namespace {

namespace fs = std::filesystem;

constexpr Duration kReviewEvery = 500ms;
// A server that fails sooner after the program's start has been given a wrong option.
constexpr Duration kStartsWithin = 2s;
constexpr Duration kLongestRest = 30s;  // of one that keeps failing

void tell(const std::string& words) { std::fputs(log_line(words).c_str(), stderr); }

// The child ends with this process, even if that is killed.
pid_t spawn(const std::vector<std::string>& words) {
  std::vector<char*> arguments;
  arguments.reserve(words.size() + 1);
  for (const std::string& word : words) arguments.push_back(const_cast<char*>(word.c_str()));
  arguments.push_back(nullptr);
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) throw std::system_error(errno, std::generic_category(), "cannot start a server");
  if (child > 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  if (getppid() == parent) execv(arguments[0], arguments.data());
  _exit(1);
}

// The address of this machine that the name stands for, if any.
std::optional<Address> own_address_of(const HostPort& name) {
  for (const Address& address : resolve(name)) {
    if (is_loopback(address) || source_toward(address).ip == address.ip) return address;
  }
  return std::nullopt;
}

class GroupsProgram {
 public:
  explicit GroupsProgram(GroupsOptions options) : options_(std::move(options)) {}
  GroupsProgram(const GroupsProgram&) = delete;
  // One at a time, so that each server of a group can retire beside a partner.
  ~GroupsProgram() {
    for (const auto& [name, server] : servers_) {
      if (server.pid != 0 && kill(server.pid, SIGTERM) == 0) waitpid(server.pid, nullptr, 0);
    }
  }

  void run() {
    take_new_servers();
    if (std::ranges::all_of(servers_, [](const auto& one) { return one.second.command.empty(); }))
      throw std::runtime_error(
          "no server of the groups file is on this machine. Name it with --host");
    review();
    loop_.run();
  }

 private:
  struct Server {
    Group group;
    std::vector<std::string> command;  // empty if it is on another machine
    pid_t pid = 0;
    Time started = kLongAgo;
    Duration rest{};  // from its last start to the next
  };

  void take_new_servers() {
    for (const Group& group : web::load_groups(options_.file)) {
      for (size_t place = 0; place < group.servers.size(); ++place) {
        const std::string name = to_string(group.servers[place]);
        Server& server = servers_[name];
        if (server.group.servers == group.servers && server.group.urls == group.urls) continue;
        // One whose line has changed is started again, with the new lists.
        server.command = command_for(group, place);
        server.group = group;
        if (server.pid != 0) kill(server.pid, SIGTERM);
      }
    }
  }

  // Each group's key follows from the operator's one and its first server, so the three machines
  // agree on it, also when a lone server grows. A folder that has a key already keeps that.
  void give_key(const Group& group, const fs::path& folder) const {
    const Secret given = keeper::load_key(options_.key_file);
    make_private_folder(folder);
    keeper::load_key(
        folder / "keeper.key",
        real_suite().derive(given, "lanternhall 1 group " + to_string(group.servers.front())));
  }

  std::vector<std::string> command_for(const Group& group, size_t place) const {
    const HostPort& name = group.servers[place];
    const std::vector<std::string>& hosts = options_.hosts;
    if (!hosts.empty() && std::ranges::count(hosts, name.host) == 0) return {};
    const std::optional<Address> own = own_address_of(name);
    if (hosts.empty() && !own) return {};
    const auto at = [&](uint16_t port) {
      return to_string(HostPort{own && is_loopback(*own) ? ip_to_string(*own) : "::", port});
    };
    const fs::path folder =
        fs::path(options_.state_dir) / fmt::format("{}-{}", name.host, name.port);
    give_key(group, folder);
    std::vector<std::string> words{
        program_,          "rendezvous",  "--listen",
        at(name.port),     "--state-dir", folder,
        "--groups-file",   options_.file, "--page-url",
        options_.page_url, "--urls",      fmt::format("{}", fmt::join(group.urls, ","))};
    const std::string web = at(or_throw(site_of(group.urls[place])).port);
    if (!group.urls[place].starts_with("https")) {
      words.insert(words.end(), {"--http", web});
    } else if (options_.certificate.empty()) {
      throw std::runtime_error(group.urls[place] + " needs --certificate");
    } else {
      words.insert(words.end(), {"--http", "127.0.0.1:0", "--https", web, "--certificate",
                                 options_.certificate});
    }
    if (group.servers.size() > 1)
      words.insert(words.end(),
                   {"--servers", group.names(), "--position", std::to_string(place + 1)});
    words.insert(words.end(), options_.further.begin(), options_.further.end());
    return words;
  }

  void keep_running(const std::string& name, Server& server) {
    const Time now = loop_.now();
    if (int status = 0; server.pid != 0 && waitpid(server.pid, &status, WNOHANG) == server.pid) {
      server.pid = 0;
      if (status != 0 && now < began_ + kStartsWithin)
        throw std::runtime_error("the server " + name + " could not start");
      tell("the server " + name + " has ended, and will be started again");
      server.rest = now - server.started > kLongestRest
                        ? Duration{}
                        : std::min(2 * server.rest + kReviewEvery, kLongestRest);
    }
    if (server.pid != 0 || server.command.empty() || now < server.started + server.rest) return;
    server.pid = spawn(server.command);
    server.started = now;
  }

  void review() {
    try {
      take_new_servers();
      fault_.clear();
    } catch (const std::runtime_error& error) {
      if (std::exchange(fault_, error.what()) != error.what()) tell(fault_);
    }
    for (auto& [name, server] : servers_) keep_running(name, server);
    timer_.set(loop_.now() + kReviewEvery);
  }

  GroupsOptions options_;
  // By its name, so that a server which is started again after an upgrade is the new release.
  std::string program_ = fs::read_symlink("/proc/self/exe");
  EventLoop loop_;
  StopSignals signals_{loop_, [this] { loop_.stop(); }};
  Timer timer_{loop_, [this] { review(); }};
  Time began_ = loop_.now();
  std::map<std::string, Server> servers_;
  std::string fault_;  // that the operator has been told of
};

}  // namespace

void run_groups(const GroupsOptions& options) { GroupsProgram(options).run(); }

}  // namespace lanternhall
