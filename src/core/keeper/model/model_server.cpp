#include "core/keeper/model/model_server.h"

#include <utility>

#include "core/keeper/server/commons.h"

namespace lanternhall::keeper {

ModelServer::ModelServer(ServerConfig config, Server::Output& output, Duration least_sync,
                         Duration most_sync)
    : config_(std::move(config)),
      output_(output),
      least_sync_(least_sync),
      most_sync_(most_sync),
      random_(Reader(config_.suite->derive(config_.entropy, "disk")).fixed<uint64_t>()) {
  config_.custody = 1;
  config_.memory = std::make_shared<HostWatch::Memory>();
}

void ModelServer::start(Time now) {
  stop();
  now_ = now;
  config_.entropy = config_.suite->derive(config_.entropy, "next run");
  ServerConfig config = config_;
  config.wall_clock += now.time_since_epoch();
  config.run_step = Reader(config_.entropy).fixed<uint16_t>();
  if (!config.commons) config.commons = std::make_shared<Commons>();
  commons_ = config.commons;
  commons_->finalised = finalised_;
  config_.restore = config_.has_new_key = false;
  server_.emplace(config, static_cast<Storage&>(*this), output_, now).poll(now);
}

void ModelServer::stop() {
  server_.reset();
  unsynced_.reset();
  synced_at_ = kNever;
}

void ModelServer::lose_power() {
  stop();
  ++config_.custody;
  *config_.memory = {};
}

void ModelServer::roll_back_to(Time time) {
  LANTERNHALL_REQUIRE(!server_);
  ++config_.custody;
  std::erase_if(synced_, [time](const auto& synced) { return synced.first > time; });
  meta_.clear();
  rows_.clear();
  heads_.clear();
  for (const auto& [at, batch] : synced_) apply(*batch);
}

void ModelServer::replace_disk(const Batch& whole) {
  synced_ = {{kLongAgo, std::make_shared<Batch>(whole)}};
  roll_back_to(kNever);
}

void ModelServer::finalise() {
  finalised_ = this_release();
  if (commons_) commons_->finalised = finalised_;
}

void ModelServer::shift_date(Time now, Duration step) {
  config_.wall_clock += step;
  if (!server_) return;
  now_ = now;
  server_->handle_date(now, config_.wall_clock + now.time_since_epoch());
  server_->poll(now);
}

void ModelServer::handle_datagram(Time now, const Address& from, ByteView datagram) {
  if (!server_) return;
  now_ = now;
  server_->handle_datagram(now, from, from, datagram, pace_);
  server_->poll(now);
}

void ModelServer::handle_timer(Time now) {
  if (!server_) return;
  now_ = now;
  if (synced_at_ <= now && !hung_) {
    synced_at_ = kNever;
    if (!failing_) apply(*synced_.emplace_back(now, unsynced_).second);
    server_->handle_write_done(now, !failing_);
  }
  server_->poll(now);
}

std::optional<Bytes> ModelServer::row(RowId row) {
  return row > 0 && row <= rows_.size() ? rows_[row - 1] : Bytes{};
}

std::optional<Bytes> ModelServer::head(const RecordId& record) {
  const auto found = heads_.find(record);
  return found == heads_.end() ? Bytes{} : found->second;
}

std::optional<RecordId> ModelServer::record_after(const RecordId& record) {
  const auto next = heads_.upper_bound(record);
  return next == heads_.end() ? std::nullopt : std::optional(next->first);
}

void ModelServer::write(std::shared_ptr<const Batch> batch) {
  unsynced_ = std::move(batch);
  synced_at_ = now_ + random_.between(least_sync_, most_sync_);
}

void ModelServer::apply(const Batch& batch) {
  LANTERNHALL_REQUIRE(batch.after == rows_.size());
  rows_.insert(rows_.end(), batch.rows.begin(), batch.rows.end());
  for (const auto& [record, head] : batch.heads) heads_[record] = head;
  for (const auto& [row, bytes] : batch.rewritten) rows_[row - 1] = bytes;
  meta_ = batch.meta;
}

}  // namespace lanternhall::keeper
