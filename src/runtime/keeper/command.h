#pragma once

#include "runtime/keeper/service.h"

namespace lanternhall::keeper {

// One of the operator's commands to a running server. It runs on a thread of its own, and several
// may run at once. Everything here may throw std::runtime_error, naming the cause.
//
// A command first states what it needs, and changes nothing unless that holds. What a partner said
// before the command began does not count, since it may be out of date or from a run that has
// ended. Every step then checks that the caller is still there, and every wait has a deadline.
class Command {
 public:
  // `is_cancelled` is called from any thread.
  Command(Service& service, std::function<bool()> is_cancelled)
      : service_(service), is_cancelled_(std::move(is_cancelled)) {}

  using Tell = std::function<void(const Listing&)>;
  // Tells of each call that has been idle for so long.
  void list(Duration idle, const Tell& tell);
  // Removes those of them that nobody is using at any server, and tells of each once a quorum has
  // stored that.
  void remove(Duration idle, const Tell& tell);

  // See Calendar.
  std::vector<Stop> stops() { return service_.stops(); }
  // Returns once it is on disk.
  void state_stop(uint32_t id, Duration length);

  // Gives the store as it is at one moment, while the server goes on.
  void back_up(const BackupSink& sink);
  // Returns once a quorum has stored it.
  void set_suspended(const RecordId& record, bool is_suspended);
  // Gives up going back to an earlier release, at all three servers. They must all run this one.
  void finalise();

 private:
  struct Needs {
    bool serving = false;
    bool writing = false;
    size_t partners = 0;  // whose news it must have. A lone server needs none
  };
  using Cursors = std::array<std::optional<RecordId>, kShards>;
  using Found = std::array<std::vector<Listing>, kShards>;
  using Task = std::function<void(Server& server, Time now, size_t shard)>;
  using Test = std::function<bool(Server& server, Time now, size_t shard)>;

  void require(const Needs& needs);
  void require_serving();
  void require_partners(size_t count);
  void on_shards(const Task& task);
  // False if it takes too long, or `is_hopeless` holds first.
  bool await(const Test& is_ready, const std::function<bool()>& is_hopeless);
  // False if it takes too long, or the disk fails first.
  bool await_storing(const Test& is_ready);
  // False if the disk does not take a batch from each shard.
  bool sync();

  // The next few calls of each shard that have been idle for so long.
  Found find_idle(Cursors& cursors, Duration idle, bool may_be_in_use);
  void drop_what_partners_use(Found& found, Duration idle);
  void remove_all(Found& found, Duration idle, const Tell& tell);

  Service& service_;
  std::function<bool()> is_cancelled_;
};

}  // namespace lanternhall::keeper
