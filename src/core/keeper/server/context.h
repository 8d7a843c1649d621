#pragma once

#include <functional>

#include "core/keeper/server/commons.h"
#include "core/keeper/server/loss_watch.h"
#include "core/keeper/server/notary.h"
#include "core/keeper/server/records.h"
#include "core/keeper/server/server.h"

namespace lanternhall::keeper {

// What all parts of one server share. `now` is set once for each input.
struct ServerContext {
  ServerContext(ServerConfig given, Storage& storage, Server::Output& out, Time start)
      : config(std::move(given)), output(out), now(start), journal(suite, storage) {}

  size_t servers() const { return std::max<size_t>(config.servers.size(), 1); }
  bool is_lone() const { return servers() == 1; }
  Run era() const { return journal.meta().era; }
  // One of three may lack what was confirmed in its place in that era, so it catches up again.
  void take_era(Run later) {
    Meta& meta = journal.commit_meta();
    meta.era = later;
    if (!meta.distrusted) ++counters.times_forgotten;
    if (is_lone() || meta.holds_all()) return;
    meta.distrusted = true;
    meta.began_alone = false;
  }
  // The other shards follow, since they lie on the same disk.
  void distrust_disk() {
    Meta& meta = journal.commit_meta();
    meta.distrusted = commons->found_old = was_found_old = true;
    meta.is_restored = false;
  }
  // Sends nothing once the journal is damaged, since anything that was read from it may be wrong.
  void send(const Address& to, ByteView datagram) {
    if (!journal.is_damaged() && is_known(to)) output.send(to, datagram);
  }

  const ServerConfig config;
  const CipherSuite& suite = *config.suite;
  Server::Output& output;
  const std::shared_ptr<Commons> commons =
      config.commons ? config.commons : std::make_shared<Commons>();
  const size_t shard = config.shard.value_or(0);
  const uint64_t seed = suite.short_hash(config.entropy, {});  // of its hash tables
  Time now;
  bool is_behind = false;       // see Pace
  bool is_trusted = is_lone();  // see Trust
  bool is_resuming = false;
  bool was_found_old = false;  // in this run
  bool has_whole_disk =
      false;  // a lone server's last run needed no more receipts, and lost nothing
  // Until then, that server's machine may attest by this one's pledge. See Pledge::kLease.
  std::array<Time, kMaxServers> pledged_until{kLongAgo, kLongAgo, kLongAgo};
  LossWatch losses;
  const Time started = now;
  const std::shared_ptr<HostWatch::Memory> memory =
      config.memory ? config.memory : std::make_shared<HostWatch::Memory>();
  HostWatch host_watch{suite,     config.secret, memory->at(shard),
                       is_lone(), now,           [this] { return era(); }};
  Journal journal;
  Records records{suite, journal, now, seed};
  const Notary notary{suite, config.secret};
  Runs runs{static_cast<uint8_t>(config.server)};
  std::vector<Address> addresses = config.servers;  // as their names resolve now
  std::function<void(const RecordId& record, ByteView datagram)> send_to_host;
  std::function<bool(const RecordId& record)> has_visitors;
  Counters counters;
};

}  // namespace lanternhall::keeper
