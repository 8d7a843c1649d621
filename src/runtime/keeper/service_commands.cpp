// The part of Service that carries out the operator's commands.

#include <fmt/format.h>

#include "core/keeper/wire/channel.h"
#include "runtime/keeper/shard.h"
#include "runtime/keeper/stop_length.h"

namespace lanternhall::keeper {
namespace {

constexpr Duration kRemovedWithin = 20s;
constexpr Duration kSyncedWithin = 20s;
// Longer than a partner that has stopped still counts as heard.
constexpr Duration kLossShowsWithin = 4s;
constexpr Duration kReviewReleaseEvery = 500ms;

std::string shell_word(const std::filesystem::path& folder) {
  std::string text = std::filesystem::absolute(folder);
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || std::string_view("/._-").find(letter) != std::string::npos;
  };
  if (std::ranges::all_of(text, is_plain)) return text;
  for (size_t at = 0; (at = text.find('\'', at)) != std::string::npos; at += 4)
    text.replace(at, 1, R"('\'')");
  return "'" + text + "'";
}

}  // namespace

bool Service::sync_all() {
  std::array<uint64_t, kShards> batches{};
  threads_.for_each_shard(
      [&](size_t shard) { batches[shard] = shards_[shard]->server().try_disk(); });
  return await_shards(kSyncedWithin, [&](size_t shard) {
    return shards_[shard]->server().has_synced(batches[shard]);
  });
}

std::string_view Service::finish_removal(std::array<std::vector<Listing>, kShards>& found) {
  const auto is_done = [this](const Listing& one) {
    Shard& shard = *shards_[shard_of(one.record)];
    return shard.server().is_removed_by_quorum(shard.now(), one.record);
  };
  if (await_shards(kRemovedWithin,
                   [&](size_t index) { return std::ranges::all_of(found[index], is_done); }))
    return {};
  std::atomic<bool> is_undone = true;
  threads_.for_each_shard([&](size_t index) {
    Shard& shard = *shards_[index];
    std::erase_if(found[index], [&](const Listing& one) {
      if (is_done(one)) return false;
      if (!shard.server().withdraw_removal(shard.now(), one.record)) is_undone = false;
      return true;
    });
  });
  return is_undone ? "the server cannot write. Some further calls may be removed if it restarts "
                     "before it can"
                   : "neither of the other servers has confirmed it. Some further calls are "
                     "removed once one does, unless they meet again first";
}

void Service::list(Duration idle, bool removes, const std::function<bool(const Listing&)>& tell) {
  // So few that live calls hardly wait.
  constexpr size_t kAtOnce = 64;
  if (status().condition != Condition::kServing)
    throw std::runtime_error("the server has yet to catch up with the others");
  // It sees its partners' writes, but not who is connected to them.
  if (removes && has_partners_ && idle == 0s)
    throw std::runtime_error(
        "one of three servers removes only calls that have been idle for a day");
  if (removes && !sync_all())
    throw std::runtime_error("the server cannot write, so nothing was removed");
  std::vector<std::optional<RecordId>> cursors(kShards, RecordId{});
  while (std::ranges::any_of(cursors, [](const auto& cursor) { return cursor.has_value(); })) {
    std::array<std::vector<Listing>, kShards> found;
    std::atomic<bool> is_unsure = false;
    threads_.for_each_shard([&](size_t index) {
      Shard& shard = *shards_[index];
      std::optional<RecordId>& cursor = cursors[index];
      if (removes && !shard.server().knows_what_is_idle(shard.now())) {
        is_unsure = true;
        return;
      }
      for (size_t n = 0; n < kAtOnce && cursor; ++n) {
        const std::optional<Listing> next = shard.server().listing_after(shard.now(), *cursor);
        cursor = next ? std::optional(next->record) : std::nullopt;
        if (!next || next->is_removed || next->idle < idle) continue;
        if (next->is_in_use && (removes || idle > 0s)) continue;
        if (removes) shard.server().remove(shard.now(), next->record);
        found[index].push_back(*next);
      }
    });
    const std::string_view failure = removes ? finish_removal(found) : "";
    for (const std::vector<Listing>& some : found) {
      if (!std::ranges::all_of(some, tell)) return;
    }
    // Only now, since what the other shards have removed must be told.
    if (!failure.empty()) throw std::runtime_error(std::string(failure));
    if (is_unsure) {
      throw std::runtime_error(
          "the server has only just started, or is out of touch with another, so it cannot tell "
          "which calls are idle");
    }
  }
}

// A crash can leave some shards without a stop, and one that was idle wrote last before the others.
std::vector<Stop> Service::stops() {
  std::array<std::vector<Stop>, kShards> found;
  threads_.for_each_shard([&](size_t shard) { found[shard] = shards_[shard]->server().stops(); });
  std::ranges::stable_sort(found, std::greater{}, &std::vector<Stop>::size);
  std::vector<Stop> all;
  for (const std::vector<Stop>& some : found) {
    for (const Stop& stop : some) {
      const auto known = std::ranges::find(all, stop.id, &Stop::id);
      if (known != all.end()) {
        known->seems = std::min(known->seems, stop.seems);
        known->lasted = std::min(known->lasted, stop.lasted);
      } else if (stop.id != 0) {
        all.push_back(stop);
      }
    }
  }
  return all;
}

void Service::state_stop(uint32_t id, Duration length) {
  if (std::ranges::count(stops(), id, &Stop::id) == 0) {
    throw std::runtime_error(
        fmt::format("the server knows of no stop {}. Leave out --stop to list its stops", id));
  }
  if (!sync_all()) throw std::runtime_error("the server cannot write, so nothing has changed");
  threads_.for_each_shard([&](size_t shard) {
    shards_[shard]->server().state_stop(shards_[shard]->now(), id, length);
  });
  if (!sync_all())
    throw std::runtime_error("the server cannot write. State the stop again once it can");
}

void Service::tell_of_stops() {
  const std::string command = "lanternhall stops --state-dir " + shell_word(folder_.path());
  std::string latest;
  size_t earlier = 0;
  for (const Stop& stop : stops()) {
    if (stop.lasted) continue;
    if (stop.id != last_stop_id_) {
      earlier += stop.seems >= 24h ? 1 : 0;
      continue;
    }
    const std::string length = stop_length_text(stop.seems);
    latest = fmt::format(
        "by the date, the keeper was stopped for {}. A date may be wrong, so that time does not "
        "yet age chat or idle calls. Check it, and then run: {} --stop {} --lasted {}",
        length, command, stop.id, length);
  }
  if (earlier > 0 && !std::exchange(told_of_earlier_stops_, true)) {
    tell_(fmt::format(
        "the keeper does not know the length of {} of over a day. To see which, run: {}",
        earlier == 1 ? "an earlier stop" : fmt::format("{} earlier stops", earlier), command));
  }
  if (!latest.empty() && std::exchange(told_of_stop_, latest) != latest) tell_(latest);
}

void Service::set_suspended(const RecordId& record, bool is_suspended) {
  if (status().condition != Condition::kServing)
    throw std::runtime_error("the server has yet to catch up with the others");
  const size_t own = shard_of(record);
  Shard& shard = *shards_[own];
  bool is_stored = false;
  threads_.for_each_shard([&](size_t index) {
    if (index == own) is_stored = shard.server().set_suspended(shard.now(), record, is_suspended);
  });
  if (!is_stored) throw std::runtime_error("this server stores no such call");
  const auto is_done = [&](size_t index) {
    return index != own || shard.server().has_quorum_for_suspension(shard.now(), record);
  };
  if (await_shards(kSyncedWithin, is_done)) return;
  throw std::runtime_error(
      !has_partners_ || cannot_write_
          ? "the server cannot write, so a restart may undo this. Repeat it once it can"
          : "neither of the other servers has confirmed it. They follow once they are back");
}

std::string Service::obstacle_to_finalising(const Status& now) const {
  for (size_t server = 0; has_partners_ && server < kMaxServers; ++server) {
    const std::optional<Releases>& partner = now.partners[server];
    if (server == place_ || (partner && partner->running >= this_release())) continue;
    return partner
               ? fmt::format("server {} of --servers still runs {}. Upgrade it first", server + 1,
                             to_string(partner->running))
               : fmt::format("server {} of --servers does not answer. Start or replace it first",
                             server + 1);
  }
  return now.condition == Condition::kServing ? "" : "the server has yet to catch up";
}

std::string Service::unfinished_upgrade() const {
  return fmt::format(
      "the store and the page stay those of release {}, so you can still go back. Once every "
      "server "
      "runs {}, run: lanternhall finalise --state-dir {}",
      to_string(finalised()), to_string(this_release()), shell_word(folder_.path()));
}

void Service::finalise_soon(Release release) {
  writer_.finalise_soon(release, [this](Release stored) {
    if (commons_->finalised.exchange(stored) == stored) return;
    handle_.post(
        [this, stored] { tell_("the keeper is finalised at release " + to_string(stored)); });
  });
}

void Service::review_release() {
  release_review_.set(loop_.now() + kReviewReleaseEvery);
  const Status now = status();
  Release wanted = finalised();
  for (const std::optional<Releases>& partner : now.partners) {
    if (partner) wanted = std::max(wanted, partner->finalised);
  }
  // Three new servers have no earlier release to go back to.
  if (began_empty_ && now.counters.records == 0 && obstacle_to_finalising(now).empty())
    wanted = this_release();
  if (wanted > finalised() && wanted <= this_release()) finalise_soon(wanted);
}

void Service::finalise() {
  if (finalised() < this_release()) {
    const auto check = [this] {
      if (const std::string obstacle = obstacle_to_finalising(status()); !obstacle.empty())
        throw std::runtime_error(obstacle);
    };
    check();
    // What a partner said before this command may be from a run that has ended since.
    if (has_partners_) std::this_thread::sleep_for(kLossShowsWithin);
    check();
    finalise_soon(this_release());
  }
  const auto is_done = [this](size_t /*shard*/) {
    return finalised() == this_release() &&
           std::ranges::all_of(status().partners, [](const std::optional<Releases>& partner) {
             return !partner || partner->finalised >= this_release();
           });
  };
  if (await_shards(kSyncedWithin, is_done)) return;
  throw std::runtime_error(finalised() < this_release()
                               ? "the server cannot write. Repeat this once it can"
                               : "another server has yet to store it, and follows once it can");
}

void Service::back_up(const BackupSink& sink) {
  const SqliteWriter::LongRead reading(writer_);
  read_backup(folder_.database(), secret_, sink);
  read_former_key(key_file_, sink);
}

}  // namespace lanternhall::keeper
