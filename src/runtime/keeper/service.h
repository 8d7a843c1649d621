#pragma once

#include "core/keeper/server/server.h"
#include "runtime/keeper/folder.h"
#include "runtime/keeper/sqlite_storage.h"
#include "runtime/server/threads.h"

namespace lanternhall::keeper {

struct ServiceOptions {
  std::filesystem::path key_file;  // inside the folder, if empty
  std::vector<Address> servers;    // see ServerConfig
  size_t server = 0;
  uint64_t max_bytes = UINT64_MAX;
  Limits limits;
};

// A keeper's server on a real disk and clock. Its shards run on the server's threads, and the rest
// on the loop that it is given. The threads must hand it no more datagrams when it is destroyed.
class Service {
 public:
  // For the operator.
  using Tell = std::function<void(const std::string& words)>;

  struct Status {
    Condition condition = Condition::kStarting;
    Counters counters;
    std::string read_failure;
  };

  // Throws std::runtime_error, naming the cause. So does the loop, once the disk is found damaged.
  Service(EventLoop& loop, ServerThreads& threads, const Folder& folder,
          const ServiceOptions& options, Tell tell);
  Service(const Service&) = delete;
  ~Service();

  // On the thread of the datagram's shard.
  void handle(const ServerThread::Arrival& arrival);

  // From a thread of its own. Tells of each record that has been idle for so long, until `tell`
  // gives false. With `removes`, it removes those that nobody is using. Throws if it is not
  // serving.
  void list(Duration idle, bool removes, const std::function<bool(const Listing&)>& tell);

  // Of all shards together.
  Status status() const;
  bool is_short_of_room() const { return short_of_room_; }

 private:
  class Shard;

  ServerConfig config_for(const ServiceOptions& options);
  void stop();
  void await_sync(const std::array<uint64_t, kShards>& batches);
  void purge();
  void review_room();
  void review_condition();

  EventLoop& loop_;
  LoopHandle handle_{loop_};
  ServerThreads& threads_;
  const Folder& folder_;
  Tell tell_;
  uint64_t max_bytes_;
  bool has_partners_;
  SqliteWriter writer_;
  std::array<std::unique_ptr<Shard>, kShards> shards_;
  Condition condition_ = Condition::kStarting;
  uint64_t times_forgotten_ = 0;
  bool short_of_room_ = false;
  Timer room_review_{loop_, [this] { review_room(); }};
  Timer purger_{loop_, [this] { purge(); }};
  Timer patience_;
};

}  // namespace lanternhall::keeper
