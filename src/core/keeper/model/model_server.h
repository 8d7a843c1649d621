#pragma once

#include <map>

#include "core/base/random.h"
#include "core/keeper/server/server.h"

namespace lanternhall::keeper {

// The production server on a disk in memory, for simulations. A write is durable only once its time
// is up, and a stop loses the one that is under way.
class ModelServer final : private Storage {
 public:
  // Each run gets its entropy and wall clock from `config`'s and the time. It starts stopped.
  ModelServer(ServerConfig config, Server::Output& output, Duration least_sync = 1ms,
              Duration most_sync = 8ms);

  void start(Time now);
  void set_sync_time(Duration time) { least_sync_ = most_sync_ = time; }
  // The process is killed.
  void stop();
  // The process is killed, and the machine also forgets which writes and hosts it has seen.
  void lose_power();
  // Sets a stopped server's disk back to what it held at that time. kLongAgo empties it.
  void roll_back_to(Time time);
  Batch disk() const { return {0, rows_, {heads_.begin(), heads_.end()}, {}, meta_}; }
  void replace_disk(const Batch& whole);
  // While this is set, every write fails.
  void set_disk_failing(bool failing) { failing_ = failing; }
  // While this is set, no write ever finishes.
  void set_disk_hung(bool hung) { hung_ = hung; }
  void set_pace(Pace pace) { pace_ = pace; }
  void shift_date(Time now, Duration step);
  // As the operator's `finalise` does. Until then the store is one that release 0.6.0 made.
  void finalise();
  // Changes to this take effect at the next start.
  ServerConfig& config() { return config_; }

  bool is_up() const { return server_.has_value(); }
  // Null while it is stopped.
  Server* server() { return server_ ? &*server_ : nullptr; }
  std::vector<Bytes>& rows() { return rows_; }

  void handle_datagram(Time now, const Address& from, ByteView datagram);
  void handle_timer(Time now);
  Time deadline() const {
    return server_ ? std::min(server_->deadline(), hung_ ? kNever : synced_at_) : kNever;
  }

 private:
  std::optional<Bytes> meta() override { return meta_; }
  std::optional<Bytes> row(RowId row) override;
  std::optional<Bytes> head(const RecordId& record) override;
  std::optional<RecordId> record_after(const RecordId& record) override;
  void write(std::shared_ptr<const Batch> batch) override;
  void apply(const Batch& batch);

  ServerConfig config_;
  Server::Output& output_;
  Duration least_sync_;
  Duration most_sync_;
  Random random_;
  Time now_;
  bool failing_ = false;
  bool hung_ = false;
  Pace pace_ = Pace::kKeepingUp;
  Release finalised_;
  std::shared_ptr<Commons> commons_;  // of the latest run

  Bytes meta_;
  std::vector<Bytes> rows_;
  std::map<RecordId, Bytes> heads_;
  std::vector<std::pair<Time, std::shared_ptr<const Batch>>> synced_;
  std::shared_ptr<const Batch> unsynced_;
  Time synced_at_ = kNever;
  std::optional<Server> server_;
};

}  // namespace lanternhall::keeper
