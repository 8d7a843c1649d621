#include "console/operator_socket.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/un.h>

#include "json/json_events.h"
#include "runtime/keeper/stop_length.h"
#include "runtime/os/files.h"
#include "runtime/state/journal_check.h"

namespace lanternhall {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kName = "keeper.socket";
constexpr std::string_view kDone = "done";
constexpr char kPieceOfBackup = '\1';
constexpr size_t kMostPacketBytes = 32'768;
// The store's write-ahead log grows for as long as a backup is being read.
constexpr Duration kBackupMayStallFor = 1min;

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

// A socket's path may have only 107 bytes, so it is named by way of the open folder.
Descriptor socket_in(const fs::path& folder, auto attach, const std::string& failure) {
  const Descriptor place(checked(open(folder.c_str(), O_PATH | O_CLOEXEC), failure));
  Descriptor fd(checked(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), failure));
  sockaddr_un name{AF_UNIX};
  fmt::format("/proc/self/fd/{}/{}", place.get(), kName).copy(name.sun_path, sizeof name.sun_path);
  checked(attach(fd.get(), reinterpret_cast<sockaddr*>(&name), sizeof name), failure);
  return fd;
}

std::string receive(const Descriptor& fd) {
  std::string packet(kMostPacketBytes, '\0');
  packet.resize(std::max<ssize_t>(recv(fd.get(), packet.data(), packet.size(), 0), 0));
  return packet;
}

Descriptor listen_in(const fs::path& folder) {
  const std::string failure = "the operator's commands cannot reach this server";
  fs::remove(folder / kName);
  Descriptor fd = socket_in(folder, bind, failure);
  make_private(folder / kName);
  checked(listen(fd.get(), 1), failure);
  return fd;
}

std::string hex_of(const keeper::RecordId& record) {
  return fmt::format("{:02x}", fmt::join(record, ""));
}

// The server's answer to one caller.
class Answer {
 public:
  Answer(Descriptor caller, keeper::Service& service, std::stop_token stop)
      : caller_(std::move(caller)), service_(service), stop_(std::move(stop)) {}

  void give() {
    const timeval patience{.tv_sec = 5};  // so that no caller keeps the server from stopping
    for (const int way : {SO_RCVTIMEO, SO_SNDTIMEO})
      setsockopt(caller_.get(), SOL_SOCKET, way, &patience, sizeof patience);
    const std::string asked = receive(caller_);
    const auto command = keeper::decode<Command>(Bytes(asked.begin(), asked.end()));
    if (!command) return void(say("the server runs another release. Restart it first"));
    try {
      std::visit([this](const auto& query) { to(query); }, command->query);
      say(kDone);
    } catch (const std::runtime_error& error) {
      say(error.what());
    }
  }

 private:
  bool say(std::string_view text, Time gives_up_at = kNever) {
    while (!stop_.stop_requested() && boot_time() < gives_up_at) {
      if (send(caller_.get(), text.data(), text.size(), MSG_NOSIGNAL) >= 0) return true;
      if (errno != EAGAIN && errno != EINTR) break;
    }
    return false;
  }

  void to(const RecordsQuery& query) {
    service_.list(query.idle_days * 24h, query.removes, [&](const keeper::Listing& one) {
      return say(line_of({{"record", hex_of(one.record)},
                          {"idle_days", one.idle / 24h},
                          {"in_use", one.is_in_use},
                          {"suspended", one.is_suspended},
                          {"entries", one.entries},
                          {"bytes", one.bytes},
                          {"removed", query.removes}}));
    });
  }

  void to(const StopsQuery& query) {
    if (query.stop != 0)
      service_.state_stop(query.stop, std::min(query.lasted, keeper::Stop::kLongest));
    for (const keeper::Stop& stop : service_.stops()) {
      if (query.stop != 0 && stop.id != query.stop) continue;
      say(line_of(
          {{"stop", stop.id},
           {"seems", keeper::stop_length_text(stop.seems)},
           {"lasted", stop.lasted ? Json(keeper::stop_length_text(*stop.lasted)) : Json()}}));
    }
  }

  void to(const SuspendQuery& query) {
    service_.set_suspended(query.record, !query.lifts);
    say(line_of({{"record", hex_of(query.record)}, {"suspended", !query.lifts}}));
  }

  void to(const FinaliseQuery& query) {
    if (query.installed != this_release()) {
      throw std::runtime_error(fmt::format("the server runs {}, and not {}. Restart it first",
                                           to_string(this_release()), to_string(query.installed)));
    }
    service_.finalise();
    say(line_of({{"finalised", to_string(service_.finalised())}}));
  }

  // The pieces add up to a row of blobs, each of which is a BackupPart.
  void to(const BackupQuery& /*query*/) {
    std::string unsent;
    const auto send_piece = [&] {
      const std::string piece = unsent.substr(0, kMostPacketBytes - 1);
      if (!say(kPieceOfBackup + piece, boot_time() + kBackupMayStallFor))
        throw std::runtime_error("the backup was not written for a minute, so the server gave up");
      unsent.erase(0, piece.size());
    };
    Bytes scratch;
    service_.back_up([&](const keeper::BackupPart& part) {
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
  std::stop_token stop_;
};

Descriptor connect_to(const fs::path& folder) {
  return socket_in(folder, connect, "cannot reach a running server through " + folder.native());
}

// `take` gets each packet that begins with `first`.
void ask(const Descriptor& server, const Command& command, char first,
         const std::function<void(const std::string& packet)>& take) {
  const Bytes asked = keeper::encode(command);
  checked(static_cast<int>(send(server.get(), asked.data(), asked.size(), MSG_NOSIGNAL)),
          "cannot ask the server");
  for (std::string packet = receive(server); packet != kDone; packet = receive(server)) {
    if (packet.empty())
      throw std::runtime_error("the server stopped before it was done, or runs an earlier release");
    if (!packet.starts_with(first)) throw std::runtime_error(packet);
    take(packet);
  }
}

void print_answer(const fs::path& folder, const Command& command) {
  ask(connect_to(folder), command, '{',
      [](const std::string& line) { std::fputs(line.c_str(), stdout); });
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

void copy_from_stopped(const fs::path& path, const fs::path& key_file,
                       keeper::BackupWriter& backup) {
  const keeper::Folder folder(path);
  const fs::path key = key_file.empty() ? folder.default_key() : key_file;
  if (!fs::exists(key))
    throw std::runtime_error(key.native() + " is missing. Give the server's key with --key-file");
  check_journal(folder.database());
  const keeper::BackupSink sink = std::bind_front(&keeper::BackupWriter::add, &backup);
  keeper::read_backup(folder.database(), keeper::load_key(key), sink);
  keeper::read_former_key(key, sink);
}

}  // namespace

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
  while (!stop.stop_requested()) {
    if (const int caller = accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC); caller >= 0) {
      Answer(Descriptor(caller), service_, stop).give();
    } else if (!stop.stop_requested()) {
      std::this_thread::sleep_for(100ms);  // out of descriptors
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
      copy_from_stopped(folder, key_file, backup);
    }
    if (server) copy_from_running(*server, backup);
    backup.finish();
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("cannot back up {} to {}: {}", folder.native(), to.native(), error.what()));
  }
}

}  // namespace lanternhall
