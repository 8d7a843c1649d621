#include "console/groups_program.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <map>
#include <thread>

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
constexpr Duration kLookUpEvery = 5s;  // the name of a server that is not known to be here
// If every server fails this soon after its first start, they have been given a wrong option.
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

// The name service may take long, and must not hold up the other servers or the program's end.
std::future<std::optional<Address>> look_for_own_address(const HostPort& name) {
  std::packaged_task<std::optional<Address>()> task([name] { return own_address_of(name); });
  std::future<std::optional<Address>> result = task.get_future();
  std::thread(std::move(task)).detach();
  return result;
}

// Servers on loopback addresses are a trial on one machine, where each needs its own address.
// But installers write a machine's public name into /etc/hosts with one of three loopback
// addresses, and everyone else finds that name at another.
std::string ip_to_listen_on(const HostPort& name, const std::optional<Address>& own) {
  if (!own || !is_loopback(*own)) return "::";
  const std::string ip = ip_to_string(*own);
  const bool is_local_name =
      name.host == ip || name.host == "localhost" || name.host.ends_with(".localhost");
  const bool is_from_installer = ip == "127.0.1.1" || ip == "127.0.0.1" || ip == "::1";
  return is_from_installer && !is_local_name ? "::" : ip;
}

// Whatever goes wrong with one server concerns only that server, which is tried again for as long
// as the program runs.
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
    read_file();
    review();
    loop_.run();
  }

 private:
  // For the operator, who is told of each fault once.
  struct Fault {
    std::string words;

    void set(const std::string& now) {
      if (std::exchange(words, now) != now && !now.empty()) tell(now);
    }
  };

  enum class Whereabouts : uint8_t { kUnknown, kElsewhere, kHere };

  struct Server {
    Group group;
    size_t place = 0;
    Whereabouts whereabouts = Whereabouts::kUnknown;
    std::future<std::optional<Address>> lookup;
    Time look_up_at = kLongAgo;
    std::string ip;  // on which it listens, if it is here
    pid_t pid = 0;
    Time started = kLongAgo;
    Duration rest{};  // from its last start to the next
    bool has_failed = false;
    Fault fault;

    const HostPort& name() const { return group.servers[place]; }
  };

  void read_file() {
    for (const Group& group : web::load_groups(options_.file)) {
      for (size_t place = 0; place < group.servers.size(); ++place) {
        Server& server = servers_[to_string(group.servers[place])];
        if (server.group.servers == group.servers && server.group.urls == group.urls) continue;
        // One whose line has changed is started again, with the new lists.
        server.group = group;
        server.place = place;
        if (server.pid != 0) kill(server.pid, SIGTERM);
      }
    }
  }

  // A name may come to lead here at any time. A server that was found here stays, since a name
  // that fails or changes for a moment must not stop it.
  void locate(Server& server) {
    if (server.whereabouts == Whereabouts::kHere) return;
    const bool is_named = std::ranges::count(options_.hosts, server.name().host) > 0;
    if (!options_.hosts.empty() && !is_named) {
      server.whereabouts = Whereabouts::kElsewhere;
      return;
    }
    if (!server.lookup.valid() && server.look_up_at <= loop_.now())
      server.lookup = look_for_own_address(server.name());
    if (!server.lookup.valid() || server.lookup.wait_for(1ms) != std::future_status::ready) return;
    server.look_up_at = loop_.now() + kLookUpEvery;
    std::optional<Address> own;
    try {
      own = server.lookup.get();
    } catch (const std::runtime_error&) {
      if (!is_named) throw;
    }
    server.fault.set("");
    server.whereabouts = own || is_named ? Whereabouts::kHere : Whereabouts::kElsewhere;
    server.ip = ip_to_listen_on(server.name(), own);
  }

  // Each group's key follows from the operator's one and its first server, so the three machines
  // agree on it, also when a lone server grows. A folder that has a key already keeps that.
  void give_key(const Group& group, const fs::path& folder) const {
    const Secret given = keeper::load_key(options_.key_file);
    const fs::path file = folder / "keeper.key";
    if (fs::exists(file)) return;
    const std::string first = to_string(group.servers.front());
    make_private_folder(folder);
    keeper::load_key(file, real_suite().derive(given, "lanternhall 1 group " + first));
    if (group.servers.size() == 1) return;
    tell(fmt::format(
        "{} is derived from --key-file and the name {}. If this group began with another first "
        "server, replace that file with the keeper.key of one of its other servers",
        file.native(), first));
  }

  std::vector<std::string> command_for(const Server& server) const {
    const Group& group = server.group;
    const size_t place = server.place;
    const HostPort& name = server.name();
    const auto at = [&](uint16_t port) { return to_string(HostPort{server.ip, port}); };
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

  void rest_after_failure(Server& server) const {
    server.has_failed = true;
    server.rest = loop_.now() - server.started > kLongestRest
                      ? Duration{}
                      : std::min(2 * server.rest + kReviewEvery, kLongestRest);
  }

  void keep_running(const std::string& name, Server& server) {
    const Time now = loop_.now();
    if (int status = 0; server.pid != 0 && waitpid(server.pid, &status, WNOHANG) == server.pid) {
      server.pid = 0;
      has_begun_ |= status == 0;
      tell("the server " + name + " has ended, and will be started again");
      rest_after_failure(server);
    }
    has_begun_ |= server.pid != 0 && now >= server.started + kStartsWithin;
    if (server.pid != 0 || now < server.started + server.rest) return;
    server.started = now;
    try {
      server.pid = spawn(command_for(server));
      server.fault.set("");
    } catch (const std::runtime_error&) {
      rest_after_failure(server);
      throw;
    }
  }

  // Until one server has run, the program ends if none can, so that its own starter learns of it.
  void check_beginning() const {
    bool has_any = false;
    for (const auto& [name, server] : servers_) {
      if (server.whereabouts == Whereabouts::kElsewhere) continue;
      if (!server.has_failed) return;
      has_any = true;
    }
    throw std::runtime_error(
        has_any ? "no server on this machine could start"
                : "no server of the groups file is on this machine. Name it with --host");
  }

  void review() {
    try {
      read_file();
      fault_.set("");
    } catch (const std::runtime_error& error) {
      fault_.set(error.what());
    }
    for (auto& [name, server] : servers_) {
      try {
        locate(server);
        if (server.whereabouts == Whereabouts::kHere) keep_running(name, server);
      } catch (const std::runtime_error& error) {
        server.fault.set(fmt::format("the server {} will be tried again: {}", name, error.what()));
      }
    }
    if (!has_begun_) check_beginning();
    timer_.set(loop_.now() + kReviewEvery);
  }

  GroupsOptions options_;
  // By its name, so that a server which is started again after an upgrade is the new release.
  std::string program_ = fs::read_symlink("/proc/self/exe");
  EventLoop loop_;
  StopSignals signals_{loop_, [this] { loop_.stop(); }};
  Timer timer_{loop_, [this] { review(); }};
  bool has_begun_ = false;
  std::map<std::string, Server> servers_;
  Fault fault_;  // of the file
};

}  // namespace

void run_groups(const GroupsOptions& options) {
  ignore_hangup_without_terminal();
  GroupsProgram(options).run();
}

}  // namespace lanternhall
