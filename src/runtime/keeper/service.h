#pragma once

#include <bitset>

#include "core/keeper/server/commons.h"
#include "core/keeper/server/server.h"
#include "runtime/keeper/backup.h"
#include "runtime/keeper/folder.h"
#include "runtime/keeper/sqlite_storage.h"
#include "runtime/server/threads.h"

namespace lanternhall::keeper {

struct ServiceOptions {
  std::filesystem::path key_file;  // inside the folder, if empty
  std::vector<Address> servers;    // see ServerConfig
  size_t server = 0;
  uint64_t placement = 0;
  uint64_t max_bytes = UINT64_MAX;
  Limits limits;
  bool reports_activity = false;
  // Another group serves the page, which may still be an earlier release's. So a new store waits
  // for the operator to finalise it.
  bool page_is_elsewhere = false;
};

// A lone server's folder is a copy, and only the operator knows whether it is the latest.
class Copied : public std::runtime_error {
 public:
  Copied()
      : std::runtime_error(
            "it is a copy, and may lack events. Stop the server, and run it once with --restore if "
            "this is a backup, or with --moved if it was copied after the server's last stop") {}
};

// What the operator can do about it.
inline constexpr std::string_view kCureForDamage =
    "One of three servers can start again without keeper.db and keeper.db-wal. A lone one needs a "
    "backup, and --restore";

// A keeper's server on a real disk and clock. Its shards run on the server's threads, and the rest
// on the loop that it is given. The threads must hand it no more datagrams when it is destroyed.
class Service {
 public:
  // For the operator.
  using Tell = std::function<void(const std::string& words)>;

  struct Status {
    Condition condition = Condition::kStarting;
    bool lacks_proof = false;  // in any shard
    Counters counters;
    std::string read_failure;
    Time polled_at = kNever;         // of the shard that has waited longest
    std::bitset<kMaxServers> heard;  // by any
    std::array<std::optional<Releases>, kMaxServers> partners;  // of those, once they have said
  };

  // Throws std::runtime_error, naming the cause. So does the loop, once the disk is found damaged.
  Service(EventLoop& loop, ServerThreads& threads, const Folder& folder,
          const ServiceOptions& options, Tell tell);
  Service(const Service&) = delete;
  ~Service();

  // On the thread of the datagram's shard.
  void handle(const ServerThread::Arrival& arrival);

  // See ActivityReader.
  using ActivityBatches = std::array<ActivityBatch, kShards>;
  ActivityBatches read_activity();
  void acknowledge_activity(const ActivityBatches& batches);

  // From any thread. See Commons.
  Release finalised() const { return commons_->finalised; }

  // As in Server.
  void set_tokens(const std::vector<std::string>& tokens);
  void move_server(size_t server, const Address& address);

  // Before a stop, while the threads still hand it datagrams. See Server::retire().
  void retire();

  // Of all shards together.
  Status status() const;
  bool is_short_of_room() const { return short_of_room_; }
  // A read or a write has been under way for many seconds. From any thread.
  bool is_stalled() const { return is_stalled_; }
  // Why it confirms nothing, as a literal. Empty if it does, or is about to. From any thread.
  std::string_view trouble() const;

 private:
  friend class Command;
  class Shard;

  ServerConfig config_for(const ServiceOptions& options);
  std::filesystem::path former_key_file() const { return former_key_beside(key_file_); }
  void stop();
  // False if the disk fails first, or it takes too long.
  bool await_shards(Duration within, const std::function<bool(size_t shard)>& is_ready);
  // Of all shards together. See Calendar.
  std::vector<Stop> stops();
  std::string reason_to_wait() const;
  void tell_of_wait();
  // Of those whose length the operator has yet to state. It repeats only what has changed.
  void tell_of_stops();
  // Which partner keeps this release from being finalised, and why. Empty if none does.
  std::string obstacle_to_finalising(const Status& now) const;
  std::string unfinished_upgrade() const;
  void finalise_soon(Release release);
  void review_release();
  void review_stalls();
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
  size_t place_;
  bool has_moved_;
  bool is_copy_ = false;
  bool began_with_a_loss_ = false;  // of which the operator may not know
  bool finalises_itself_ = false;
  const std::shared_ptr<Commons> commons_ = std::make_shared<Commons>();
  std::filesystem::path key_file_;
  Secret secret_{};
  uint32_t last_stop_id_ = 0;
  std::string told_of_stop_;
  bool told_of_earlier_stops_ = false;
  std::string told_of_wait_;
  SqliteWriter writer_;
  std::array<std::unique_ptr<Shard>, kShards> shards_;
  Condition condition_ = Condition::kStarting;
  uint64_t times_forgotten_ = 0;
  bool short_of_room_ = false;
  std::atomic<bool> cannot_write_ = false;
  std::atomic<bool> is_stalled_ = false;
  std::optional<uint64_t> last_work_;
  Time last_poll_ = kLongAgo;
  // Counted in reviews, since the whole process may have been paused.
  int write_stalls_ = 0;
  int read_stalls_ = 0;
  Timer stall_review_{loop_, [this] { review_stalls(); }};
  Timer room_review_{loop_, [this] { review_room(); }};
  Timer release_review_{loop_, [this] { review_release(); }};
  Timer purger_{loop_, [this] { purge(); }};
  Timer patience_;
};

}  // namespace lanternhall::keeper
