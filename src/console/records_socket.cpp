#include "console/records_socket.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/un.h>

#include "json/json_events.h"
#include "runtime/os/files.h"

namespace lanternhall {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kName = "keeper.socket";
// Each packet of an answer is a JSON line, and the last is this or what went wrong.
constexpr std::string_view kDone = "done";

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
  std::string packet(1024, '\0');
  packet.resize(std::max<ssize_t>(recv(fd.get(), packet.data(), packet.size(), 0), 0));
  return packet;
}

Descriptor listen_in(const fs::path& folder) {
  const std::string failure = "`lanternhall records` cannot reach this server";
  fs::remove(folder / kName);
  Descriptor fd = socket_in(folder, bind, failure);
  make_private(folder / kName);
  checked(listen(fd.get(), 1), failure);
  return fd;
}

}  // namespace

RecordsSocket::RecordsSocket(const fs::path& folder, keeper::Service& service)
    : folder_(folder),
      service_(service),
      socket_(listen_in(folder)),
      thread_([this](const std::stop_token& stop) { serve(stop); }) {}

RecordsSocket::~RecordsSocket() {
  thread_.request_stop();
  shutdown(socket_.get(), SHUT_RDWR);
  std::error_code ignored;
  fs::remove(folder_ / kName, ignored);
}

void RecordsSocket::serve(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    if (const int caller = accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC); caller >= 0) {
      answer(Descriptor(caller), stop);
    } else if (!stop.stop_requested()) {
      std::this_thread::sleep_for(100ms);  // out of descriptors
    }
  }
}

void RecordsSocket::answer(const Descriptor& caller, const std::stop_token& stop) {
  const timeval patience{.tv_sec = 5};  // so that no caller keeps the server from stopping
  for (const int way : {SO_RCVTIMEO, SO_SNDTIMEO})
    setsockopt(caller.get(), SOL_SOCKET, way, &patience, sizeof patience);
  const auto say = [&](std::string_view text) {
    while (!stop.stop_requested()) {
      if (send(caller.get(), text.data(), text.size(), MSG_NOSIGNAL) >= 0) return true;
      if (errno != EAGAIN && errno != EINTR) break;
    }
    return false;
  };
  const std::string asked = receive(caller);
  const auto query = keeper::decode<RecordsQuery>(Bytes(asked.begin(), asked.end()));
  if (!query) return;
  const bool removes = query->removes;
  try {
    service_.list(query->idle_days * 24h, removes, stop, [&](const keeper::Listing& one) {
      return say(line_of({{"record", fmt::format("{:02x}", fmt::join(one.record, ""))},
                          {"idle_days", one.idle / 24h},
                          {"in_use", one.is_in_use},
                          {"entries", one.entries},
                          {"bytes", one.bytes},
                          {"removed", removes}}));
    });
    say(kDone);
  } catch (const std::runtime_error& error) {
    say(error.what());
  }
}

void print_records(const fs::path& folder, const RecordsQuery& query) {
  const std::string failure = "cannot reach a running server through " + folder.native();
  const Descriptor server = socket_in(folder, connect, failure);
  const Bytes asked = keeper::encode(query);
  checked(static_cast<int>(send(server.get(), asked.data(), asked.size(), 0)), failure);
  for (std::string packet = receive(server); packet != kDone; packet = receive(server)) {
    if (!packet.starts_with('{'))
      throw std::runtime_error(packet.empty() ? "the server stopped before it was done" : packet);
    std::fputs(packet.c_str(), stdout);
  }
}

}  // namespace lanternhall
