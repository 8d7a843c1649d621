#pragma once

#include "core/keeper/server/server.h"
#include "runtime/keeper/folder.h"
#include "runtime/keeper/sqlite_storage.h"

namespace lanternhall::keeper {

struct ServiceOptions {
  std::filesystem::path key_file;  // inside the folder, if empty
  std::vector<Address> servers;    // see ServerConfig
  size_t server = 0;
  uint64_t max_bytes = UINT64_MAX;
  Limits limits;
};

// A keeper's server on a real disk and clock. Its owner gives it datagrams, and sends its own.
class Service {
 public:
  // For the operator.
  using Tell = std::function<void(const std::string& words)>;

  // Throws std::runtime_error, naming the cause. So does the loop, once the disk is found damaged.
  Service(EventLoop& loop, const Folder& folder, const ServiceOptions& options,
          Server::Output& output, Tell tell);

  void handle_datagram(const Address& from, const Address& source, ByteView datagram) {
    server_.handle_datagram(loop_.now(), from, source, datagram);
  }

  const Server& server() const { return server_; }
  bool is_short_of_room() const { return short_of_room_; }

 private:
  ServerConfig config_for(const ServiceOptions& options);
  void on_written(const std::string& failure);
  void poll();
  void review_room();
  void review_condition();

  EventLoop& loop_;
  const Folder& folder_;
  Tell tell_;
  uint64_t max_bytes_;
  SqliteStorage storage_;
  Server server_;
  Condition condition_ = Condition::kStarting;
  uint64_t times_forgotten_ = 0;
  std::string failure_;
  bool short_of_room_ = false;
  Time review_room_at_ = kLongAgo;
  Timer timer_{loop_, [] {}};
  Timer patience_;
  // Once for each turn of the loop, so that all which came in it shares a commit.
  BeforeWaiting turn_{loop_, [this] { poll(); }};
};

}  // namespace lanternhall::keeper
