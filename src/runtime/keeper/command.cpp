#include "runtime/keeper/command.h"

#include <fmt/format.h>

#include "core/keeper/server/usage_check.h"
#include "runtime/keeper/shard.h"

namespace lanternhall::keeper {
namespace {

constexpr Duration kLongestWait = 20s;
constexpr Duration kLookEvery = 2ms;
constexpr size_t kBothPartners = kMaxServers - 1;

std::runtime_error nothing_changed(std::string_view cause) {
  return std::runtime_error(fmt::format("{}, so nothing has changed", cause));
}

bool has_more(const auto& cursors) {
  return std::ranges::any_of(cursors, [](const auto& cursor) { return cursor.has_value(); });
}

}  // namespace

// The caller is looked for on the shard's own thread, which may have been held up for any time.
void Command::on_shards(const Task& task) {
  service_.threads_.for_each_shard([&](size_t index) {
    if (is_cancelled_()) throw std::runtime_error("the command was cancelled");
    Service::Shard& shard = *service_.shards_[index];
    task(shard.server(), shard.now(), index);
  });
}

bool Command::await(const Test& is_ready, const std::function<bool()>& is_hopeless) {
  std::array<bool, kShards> ready{};
  for (const Time deadline = boot_time() + kLongestWait;; std::this_thread::sleep_for(kLookEvery)) {
    on_shards([&](Server& server, Time now, size_t shard) {
      ready[shard] = ready[shard] || is_ready(server, now, shard);
    });
    if (std::ranges::count(ready, false) == 0) return true;
    if (is_hopeless() || boot_time() >= deadline) return false;
  }
}

bool Command::await_storing(const Test& is_ready) {
  return await(is_ready, [this] { return service_.cannot_write_.load(); });
}

bool Command::sync() {
  std::array<uint64_t, kShards> batches{};
  on_shards([&](Server& server, Time, size_t shard) { batches[shard] = server.try_disk(); });
  return await_storing(
      [&](Server& server, Time, size_t shard) { return server.has_synced(batches[shard]); });
}

void Command::require(const Needs& needs) {
  if (needs.serving) require_serving();
  if (needs.writing && !sync()) throw nothing_changed("the server cannot write");
  if (needs.partners > 0 && service_.has_partners_) require_partners(needs.partners);
}

void Command::require_serving() {
  const auto has_started = [](Server& server, Time, size_t) {
    return server.condition() != Condition::kStarting;
  };
  if (!await_storing(has_started))
    throw std::runtime_error("the server cannot write, so it has yet to start");
  const auto serves = [](Server& server, Time, size_t) {
    return server.condition() == Condition::kServing;
  };
  if (!await(serves, [] { return true; })) {
    throw std::runtime_error(
        "the server has yet to catch up with the other two, so it may lack calls. Ask one of "
        "those, or wait");
  }
}

// Afterwards this server has everything that those partners had stored when this began.
void Command::require_partners(size_t count) {
  const Time began = boot_time();
  std::array<std::bitset<kMaxServers>, kShards> answered;
  const auto has_answers = [&](Server& server, Time, size_t shard) {
    return (answered[shard] = server.partners_known_since(began)).count() >= count;
  };
  if (await(has_answers, [&] { return service_.status().heard.count() < count; })) return;
  if (count < kBothPartners) throw nothing_changed("neither of the other servers answers");
  std::bitset<kMaxServers> sound = service_.status().heard;
  const bool is_heard = sound.count() == kBothPartners;
  for (size_t shard = 0; is_heard && shard < kShards; ++shard) sound &= answered[shard];
  size_t missing = 0;
  while (sound[missing] || missing == service_.place_) ++missing;
  throw std::runtime_error(fmt::format("server {} of --servers {}", missing + 1,
                                       is_heard ? "has yet to catch up. Wait for it first"
                                                : "does not answer. Start or replace it first"));
}

// It takes so few at once that live calls hardly wait.
Command::Found Command::find_idle(Cursors& cursors, Duration idle, bool may_be_in_use) {
  Found found;
  on_shards([&](Server& server, Time now, size_t shard) {
    std::optional<RecordId>& cursor = cursors[shard];
    for (size_t n = 0; n < Inquiry::kMostRecords && cursor; ++n) {
      const std::optional<Listing> next = server.listing_after(now, *cursor);
      cursor = next ? std::optional(next->record) : std::nullopt;
      if (next && !next->is_removed && next->idle >= idle && (may_be_in_use || !next->is_in_use))
        found[shard].push_back(*next);
    }
  });
  return found;
}

void Command::list(Duration idle, const Tell& tell) {
  require({.serving = true});
  Cursors cursors;
  for (cursors.fill(RecordId{}); has_more(cursors);) {
    for (const std::vector<Listing>& some : find_idle(cursors, idle, idle == 0s))
      std::ranges::for_each(some, tell);
  }
}

void Command::remove(Duration idle, const Tell& tell) {
  // A member that is moving from one server to another may for a moment be connected to none.
  if (service_.has_partners_ && idle == 0s)
    throw std::runtime_error(
        "one of three servers removes only calls that have been idle for a day");
  require({.serving = true, .writing = true, .partners = kBothPartners});
  const Service::Status status = service_.status();
  for (size_t server = 0; server < kMaxServers; ++server) {
    const std::optional<Releases>& partner = status.partners[server];
    if (!partner || UsageCheck::is_known_to(partner->running)) continue;
    throw std::runtime_error(fmt::format(
        "server {} of --servers runs {}, and cannot say which calls are in use there. Upgrade it "
        "first",
        server + 1, to_string(partner->running)));
  }
  Cursors cursors;
  for (cursors.fill(RecordId{}); has_more(cursors);) {
    const auto is_sure = [](Server& server, Time now, size_t) {
      return server.knows_what_is_idle(now);
    };
    if (!await(is_sure, [] { return true; })) {
      throw std::runtime_error(
          "the server has only just started, or is out of touch with another, so it cannot tell "
          "which calls are idle");
    }
    Found found = find_idle(cursors, idle, false);
    drop_what_partners_use(found, idle);
    remove_all(found, idle, tell);
  }
}

void Command::drop_what_partners_use(Found& found, Duration idle) {
  std::array<std::shared_ptr<const Inquiry>, kShards> inquiries;
  on_shards([&](Server& server, Time now, size_t shard) {
    std::vector<RecordId> records(found[shard].size());
    std::ranges::transform(found[shard], records.begin(), &Listing::record);
    inquiries[shard] = server.inquire(now, std::move(records), idle);
  });
  const auto is_answered = [&](Server&, Time, size_t shard) {
    return inquiries[shard]->awaited.none();
  };
  if (!await(is_answered, [this] { return service_.status().heard.count() < kBothPartners; })) {
    throw std::runtime_error(
        "another server has not said which calls are in use there, so no further call was removed");
  }
  for (size_t shard = 0; shard < kShards; ++shard) {
    std::erase_if(found[shard], [&](const Listing& one) {
      return std::ranges::count(inquiries[shard]->records, one.record) == 0;
    });
  }
}

void Command::remove_all(Found& found, Duration idle, const Tell& tell) {
  Found removed;
  std::atomic<bool> is_undone = true;
  // However the command ends, it takes back what the disk has not confirmed, which would otherwise
  // be removed at any later time.
  const auto settle = [&] {
    service_.threads_.for_each_shard([&](size_t index) {
      Service::Shard& shard = *service_.shards_[index];
      std::erase_if(removed[index], [&](const Listing& one) {
        if (shard.server().is_removed_by_quorum(shard.now(), one.record)) return false;
        if (!shard.server().withdraw_removal(shard.now(), one.record)) is_undone = false;
        return true;
      });
    });
  };
  bool is_confirmed = false;
  try {
    on_shards([&](Server& server, Time now, size_t shard) {
      // Someone may have come while the partners were asked.
      for (const Listing& one : found[shard]) {
        const Listing present = server.listing_of(now, one.record);
        if (present.is_removed || present.is_in_use || present.idle < idle) continue;
        server.remove(now, one.record);
        removed[shard].push_back(present);
      }
    });
    is_confirmed = await_storing([&](Server& server, Time now, size_t shard) {
      return std::ranges::all_of(removed[shard], [&](const Listing& one) {
        return server.is_removed_by_quorum(now, one.record);
      });
    });
  } catch (const std::runtime_error&) {
    settle();
    throw;
  }
  if (!is_confirmed) settle();
  for (const std::vector<Listing>& some : removed) std::ranges::for_each(some, tell);
  if (is_confirmed) return;
  throw std::runtime_error(
      is_undone ? "the server cannot write. Some further calls may be removed if it restarts "
                  "before it can"
                : "neither of the other servers has confirmed it. Some further calls are "
                  "removed once one does, unless they meet again first");
}

// A server that waits for its partners must be told of its stops too, since they may copy from it.
void Command::state_stop(uint32_t id, Duration length) {
  if (std::ranges::count(stops(), id, &Stop::id) == 0) {
    throw std::runtime_error(
        fmt::format("the server knows of no stop {}. Leave out --stop to list its stops", id));
  }
  require({.writing = true});
  on_shards([&](Server& server, Time now, size_t) { server.state_stop(now, id, length); });
  if (!sync())
    throw std::runtime_error("the server cannot write. State the stop again once it can");
}

// A lone server has nothing to catch up with, and its backup matters most when its disk is failing.
void Command::back_up(const BackupSink& sink) {
  require({.serving = service_.has_partners_});
  const SqliteWriter::LongRead reading(service_.writer_);
  read_backup(service_.folder_.database(), service_.secret_, sink);
  read_former_key(service_.key_file_, sink);
}

// Every change that has succeeded is on two servers, so one of the two that are read here has it.
// This change then counts higher. See Suspension.
void Command::set_suspended(const RecordId& record, bool is_suspended) {
  require({.serving = true, .writing = true, .partners = 1});
  const size_t own = shard_of(record);
  on_shards([&](Server& server, Time now, size_t shard) {
    if (shard == own && !server.set_suspended(now, record, is_suspended))
      throw std::runtime_error("this server stores no such call");
  });
  const auto is_stored = [&](Server& server, Time now, size_t shard) {
    return shard != own || server.has_quorum_for_suspension(now, record);
  };
  if (await_storing(is_stored)) return;
  throw std::runtime_error(
      fmt::format("{}, so this may or may not last. Repeat it once that is mended",
                  !service_.has_partners_ || service_.cannot_write_
                      ? "the server cannot write"
                      : "neither of the other servers has confirmed it"));
}

void Command::finalise() {
  require({.serving = true, .partners = kBothPartners});
  const std::string obstacle = service_.obstacle_to_finalising(service_.status());
  if (!obstacle.empty()) throw std::runtime_error(obstacle);
  on_shards([this](Server&, Time, size_t shard) {
    if (shard == 0) service_.finalise_soon(this_release());
  });
  const auto is_done = [this](Server& server, Time, size_t) {
    for (size_t other = 0; service_.has_partners_ && other < kMaxServers; ++other) {
      const Release theirs = server.releases_of(other).value_or(Releases{}).finalised;
      if (other != service_.place_ && theirs < this_release()) return false;
    }
    return service_.finalised() == this_release();
  };
  if (await_storing(is_done)) return;
  throw std::runtime_error(service_.finalised() < this_release()
                               ? "the server cannot write. Repeat this once it can"
                               : "another server has yet to store it, and follows once it can");
}

}  // namespace lanternhall::keeper
