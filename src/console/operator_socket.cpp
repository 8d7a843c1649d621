#include "console/operator_socket.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/un.h>

#include <list>

#include "json/json_events.h"
#include "runtime/keeper/command.h"
#include "runtime/keeper/stop_length.h"
#include "runtime/os/files.h"

namespace lanternhall {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kName = "keeper.socket";
constexpr std::string_view kDone = "done";
// A caller of release 0.6.0 takes this for a failure, and prints it.
constexpr std::string_view kStillAtWork = "the server is taking long. Use its own release to wait";
constexpr char kPieceOfBackup = '\1';
constexpr size_t kMostPacketBytes = 32'768;
// The store's write-ahead log grows for as long as a backup is being read.
constexpr Duration kBackupMayStallFor = 1min;
constexpr Duration kLongestSilence = 5s;  // of a server that is at work
constexpr Duration kCallersPatience = 30s;
constexpr Duration kWatchEvery = 1s;
constexpr size_t kMostCallers = 32;

struct BackupQuery {
  static void fields(auto& /*self*/, auto& /*codec*/) {}
};

struct FinaliseQuery {
  Release installed;

  static void fields(auto& self, auto& codec) { codec(self.installed); }
};

struct Command {
  // A server of an earlier release must not take any command for a RecordsQuery.
  static constexpr uint32_t kMark = 0x4c48'4f50;

  std::variant<RecordsQuery, StopsQuery, BackupQuery, SuspendQuery, FinaliseQuery> query;
  uint32_t mark = kMark;

  static void fields(auto& self, auto& codec) {
    codec.fixed(self.mark);
    codec(self.query);
    codec.require(self.mark == kMark);
  }
};

void set_patience(const Descriptor& fd, Duration length) {
  const timeval patience{.tv_sec = length / 1s};
  for (const int way : {SO_RCVTIMEO, SO_SNDTIMEO})
    setsockopt(fd.get(), SOL_SOCKET, way, &patience, sizeof patience);
}

// A socket's path may have only 107 bytes, so it is named by way of the open folder.
Descriptor socket_in(const fs::path& folder, auto attach, const std::string& failure) {
  const Descriptor place(checked(open(folder.c_str(), O_PATH | O_CLOEXEC), failure));
  Descriptor fd(checked(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), failure));
  set_patience(fd, kCallersPatience);
  sockaddr_un name{AF_UNIX};
  fmt::format("/proc/self/fd/{}/{}", place.get(), kName).copy(name.sun_path, sizeof name.sun_path);
  checked(attach(fd.get(), reinterpret_cast<sockaddr*>(&name), sizeof name), failure);
  return fd;
}

// Empty once the other side has gone, and nothing if the socket's patience ends first.
std::optional<std::string> receive(const Descriptor& fd) {
  std::string packet(kMostPacketBytes, '\0');
  ssize_t size = 0;
  // A side that has left a packet unread resets the connection, but its own packets still follow.
  while ((size = recv(fd.get(), packet.data(), packet.size(), 0)) < 0 &&
         (errno == EINTR || errno == ECONNRESET))
    continue;
  if (size < 0 && errno == EAGAIN) return std::nullopt;
  packet.resize(std::max<ssize_t>(size, 0));
  return packet;
}

Descriptor listen_in(const fs::path& folder) {
  const std::string failure = "the operator's commands cannot reach this server";
  fs::remove(folder / kName);
  Descriptor fd = socket_in(folder, bind, failure);
  make_private(folder / kName);
  checked(listen(fd.get(), kMostCallers), failure);
  return fd;
}

std::string hex_of(const keeper::RecordId& record) {
  return fmt::format("{:02x}", fmt::join(record, ""));
}

Descriptor connect_to(const fs::path& folder) {
  return socket_in(folder, connect, "cannot reach a running server through " + folder.native());
}

// `take` gets each packet that begins with `first`.
void ask(const Descriptor& server, const Command& command, char first,
         const std::function<void(const std::string& packet)>& take) {
  const Bytes asked = keeper::encode(command);
  // If this fails, the server has refused the caller at once, and its answer says why.
  send(server.get(), asked.data(), asked.size(), MSG_NOSIGNAL);
  for (auto packet = receive(server); packet != kDone; packet = receive(server)) {
    if (!packet) {
      throw std::runtime_error(
          fmt::format("the server has said nothing for {} s, so the command was not finished",
                      kCallersPatience / 1s));
    }
    if (packet->empty())
      throw std::runtime_error("the server stopped before it was done, or runs an earlier release");
    if (packet == kStillAtWork) continue;
    if (!packet->starts_with(first)) throw std::runtime_error(*packet);
    take(*packet);
  }
}

// Each line is written at once, since it may be the only note of a call that was removed.
void print_answer(const fs::path& folder, const Command& command) {
  ask(connect_to(folder), command, '{', [](const std::string& line) {
    std::fputs(line.c_str(), stdout);
    checked(std::fflush(stdout), "cannot print the answer");
  });
}

void copy_from_running(const Descriptor& server, keeper::BackupWriter& backup) {
  Bytes unread;
  ask(server, {BackupQuery{}}, kPieceOfBackup, [&](const std::string& packet) {
    unread.insert(unread.end(), packet.begin() + 1, packet.end());
    Reader in(unread);
    size_t left = unread.size();
    for (ByteView blob = in.blob(); in.ok(); blob = in.blob()) {
      const auto part = keeper::decode<keeper::BackupPart>(blob);
      if (!part) throw std::runtime_error("the server's answer makes no sense");
      backup.add(*part);
      left = in.remaining();
    }
    unread.erase(unread.begin(), unread.end() - static_cast<ptrdiff_t>(left));
  });
}

}  // namespace

// The server's answer to one caller, which a thread of its own works out.
class OperatorSocket::Answer {
 public:
  Answer(Descriptor caller, keeper::Service& service)
      : caller_(std::move(caller)), service_(service) {}
  Answer(const Answer&) = delete;
  ~Answer() { cancel(); }

  void begin() {
    thread_ = std::jthread([this] {
      give();
      cancel();
      is_given_ = true;
    });
  }
  bool is_given() const { return is_given_; }

  // The rest is not for the answer's own thread, which may be stuck on the disk.
  void refuse(std::string_view cause) {
    say_if_possible(cause);
    cancel();
  }
  void watch() {
    if (boot_time() < spoke_at_.load() + kLongestSilence) return;
    if (!service_.is_stalled()) return say_if_possible(kStillAtWork);
    refuse("the server's disk does not answer, so the command was not finished");
  }

 private:
  // This wakes the answer's thread too, and looks to it as if the caller had gone.
  void cancel() { shutdown(caller_.get(), SHUT_RDWR); }
  bool is_cancelled() const {
    pollfd state{caller_.get()};
    return poll(&state, 1, 0) > 0;
  }

  void give() {
    set_patience(caller_, kLongestSilence);
    const std::string asked = receive(caller_).value_or("");
    const auto command = keeper::decode<Command>(Bytes(asked.begin(), asked.end()));
    if (!command) return void(try_to_say("the server runs another release. Restart it first"));
    try {
      std::visit([this](const auto& query) { to(query); }, command->query);
      say(kDone);
    } catch (const std::runtime_error& error) {
      try_to_say(error.what());
    }
  }

  void say_if_possible(std::string_view text) {
    send(caller_.get(), text.data(), text.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    spoke_at_ = boot_time();
  }

  // A caller that does not read, as behind a pager, holds up only its own answer.
  bool try_to_say(std::string_view text, Time gives_up_at = kNever) {
    while (send(caller_.get(), text.data(), text.size(), MSG_NOSIGNAL) < 0) {
      if ((errno != EAGAIN && errno != EINTR) || boot_time() >= gives_up_at) return false;
    }
    spoke_at_ = boot_time();
    return true;
  }

  void say(std::string_view text) {
    if (!try_to_say(text)) throw std::runtime_error("the command was cancelled");
  }

  void to(const RecordsQuery& query) {
    const auto tell = [&](const keeper::Listing& one) {
      say(line_of({{"record", hex_of(one.record)},
                   {"idle_days", one.idle / 24h},
                   {"in_use", one.is_in_use},
                   {"suspended", one.is_suspended},
                   {"entries", one.entries},
                   {"bytes", one.bytes},
                   {"removed", query.removes}}));
    };
    const Duration idle = query.idle_days * 24h;
    query.removes ? command_.remove(idle, tell) : command_.list(idle, tell);
  }

  void to(const StopsQuery& query) {
    if (query.stop != 0)
      command_.state_stop(query.stop, std::min(query.lasted, keeper::Stop::kLongest));
    for (const keeper::Stop& stop : command_.stops()) {
      if (query.stop != 0 && stop.id != query.stop) continue;
      say(line_of(
          {{"stop", stop.id},
           {"seems", keeper::stop_length_text(stop.seems)},
           {"lasted", stop.lasted ? Json(keeper::stop_length_text(*stop.lasted)) : Json()}}));
    }
  }

  void to(const SuspendQuery& query) {
    command_.set_suspended(query.record, !query.lifts);
    say(line_of({{"record", hex_of(query.record)}, {"suspended", !query.lifts}}));
  }

  void to(const FinaliseQuery& query) {
    if (query.installed != this_release()) {
      throw std::runtime_error(fmt::format("the server runs {}, and not {}. Restart it first",
                                           to_string(this_release()), to_string(query.installed)));
    }
    command_.finalise();
    say(line_of({{"finalised", to_string(service_.finalised())}}));
  }

  // The pieces add up to a row of blobs, each of which is a BackupPart.
  void to(const BackupQuery& /*query*/) {
    std::string unsent;
    const auto send_piece = [&] {
      const std::string piece = unsent.substr(0, kMostPacketBytes - 1);
      if (!try_to_say(kPieceOfBackup + piece, boot_time() + kBackupMayStallFor))
        throw std::runtime_error("the backup was not written for a minute, so the server gave up");
      unsent.erase(0, piece.size());
    };
    Bytes scratch;
    command_.back_up([&](const keeper::BackupPart& part) {
      scratch.resize(part.record.size() + part.body.size() + 64);
      Writer out(scratch);
      Encoder{out}(part);
      out.close_blob(0);
      unsent.append(out.written().begin(), out.written().end());
      while (unsent.size() >= kMostPacketBytes) send_piece();
    });
    send_piece();
  }

  Descriptor caller_;
  keeper::Service& service_;
  keeper::Command command_{service_, [this] { return is_cancelled(); }};
  std::atomic<Time> spoke_at_ = boot_time();
  std::atomic<bool> is_given_ = false;
  std::jthread thread_;
};

OperatorSocket::OperatorSocket(const fs::path& folder, keeper::Service& service)
    : folder_(folder),
      service_(service),
      socket_(listen_in(folder)),
      thread_([this](const std::stop_token& stop) { serve(stop); }) {}

OperatorSocket::~OperatorSocket() {
  thread_.request_stop();
  shutdown(socket_.get(), SHUT_RDWR);
  std::error_code ignored;
  fs::remove(folder_ / kName, ignored);
}

void OperatorSocket::serve(const std::stop_token& stop) {
  std::list<Answer> answers;
  while (!stop.stop_requested()) {
    pollfd door{socket_.get(), POLLIN};
    const bool has_caller = poll(&door, 1, kWatchEvery / 1ms) > 0;
    answers.remove_if(std::mem_fn(&Answer::is_given));
    std::ranges::for_each(answers, &Answer::watch);
    if (!has_caller || stop.stop_requested()) continue;
    try {
      const int caller = checked(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC), "accept");
      std::list<Answer> next;
      Answer& answer = next.emplace_back(Descriptor(caller), service_);
      if (answers.size() < kMostCallers) {
        answer.begin();
        answers.splice(answers.end(), next);
      } else {
        answer.refuse(fmt::format("the server is already answering {} commands", kMostCallers));
      }
    } catch (const std::system_error&) {
      std::this_thread::sleep_for(100ms);  // out of descriptors or threads
    }
  }
}

void print_records(const fs::path& folder, const RecordsQuery& query) {
  print_answer(folder, {query});
}

void print_stops(const fs::path& folder, const StopsQuery& query) { print_answer(folder, {query}); }

void suspend(const fs::path& folder, const SuspendQuery& query) { print_answer(folder, {query}); }

void finalise(const fs::path& folder) { print_answer(folder, {FinaliseQuery{this_release()}}); }

void back_up(const fs::path& folder, const fs::path& key_file, const fs::path& to) {
  try {
    if (!fs::exists(folder / "keeper.db")) throw std::runtime_error("there is no server's store");
    keeper::BackupWriter backup(to);
    std::optional<Descriptor> server;
    try {
      server = connect_to(folder);
    } catch (const std::system_error&) {
      keeper::read_stopped(folder, key_file, std::bind_front(&keeper::BackupWriter::add, &backup));
    }
    if (server) copy_from_running(*server, backup);
    backup.finish();
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("cannot back up {} to {}: {}", folder.native(), to.native(), error.what()));
  }
}

}  // namespace lanternhall
