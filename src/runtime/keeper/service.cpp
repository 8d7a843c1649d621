#include "runtime/keeper/service.h"

#include <fmt/format.h>

#include "core/keeper/server/commons.h"
#include "core/keeper/wire/channel.h"
#include "runtime/os/entropy.h"
#include "runtime/state/identity.h"

namespace lanternhall::keeper {
namespace {

constexpr Duration kReviewRoomEvery = 1s;
constexpr Duration kReadDateEvery = 1s;
constexpr Duration kReviewStallsEvery = 1s;
constexpr int kLongestStall = 10;  // of those
constexpr Duration kRemovedWithin = 20s;
constexpr Duration kRetiredWithin = 2s;
// Whoever starts three servers in turn may wait for each to be healthy, and none serves alone.
constexpr Duration kCaughtUpWithin = 30s;
constexpr Duration kPurgeEvery = 5s;
constexpr Duration kTellOfWaitAfter = 5s;

}  // namespace

// All but status() belongs to its thread.
class Service::Shard {
 public:
  Shard(Service& service, const ServerConfig& config, size_t shard)
      : service_(service),
        loop_(service.threads_.of_shard(shard).loop()),
        storage_(service.writer_, shard, loop_,
                 [this](bool durable) { server().handle_write_done(loop_.now(), durable); }),
        server_(config, storage_, service.threads_.of_shard(shard), loop_.now()) {
    date_timer_.set(loop_.now() + kReadDateEvery);
    publish();
  }

  // It is polled before its thread next waits, so that all which came in one turn shares a commit.
  Server& server() {
    has_news_ = true;
    return server_;
  }
  Time now() const { return loop_.now(); }

  Status status() const {
    const std::lock_guard lock(mutex_);
    return status_;
  }

 private:
  void poll() {
    if (!std::exchange(has_news_, false)) return;
    server_.poll(loop_.now());
    // Waking early now and then is cheaper than moving the timer with each datagram.
    timer_.set(std::min(timer_.due(), server_.deadline()));
    publish();
  }

  void read_date() {
    // The loop's time stands still during a turn, however long the process was paused in it.
    const Duration date = unix_time();
    server().handle_date(loop_.now(), date - (boot_time() - loop_.now()));
    date_timer_.set(loop_.now() + kReadDateEvery);
  }

  void publish() {
    Status status{server_.condition(), server_.counters(), storage_.read_failure(), loop_.now()};
    for (size_t server = 0; server < kMaxServers; ++server)
      status.heard[server] = server_.hears(server);
    status.doubts_date = server_.doubts_date();
    const std::lock_guard lock(mutex_);
    if (status.condition != status_.condition ||
        status.counters.times_forgotten != status_.counters.times_forgotten)
      service_.handle_.post([&service = service_] { service.review_condition(); });
    status_ = status;
  }

  Service& service_;
  EventLoop& loop_;
  SqliteStorage storage_;
  Server server_;
  bool has_news_ = false;
  Timer timer_{loop_, [this] { has_news_ = true; }};
  Timer date_timer_{loop_, [this] { read_date(); }};
  BeforeWaiting turn_{loop_, [this] { poll(); }};
  mutable std::mutex mutex_;
  Status status_;
};

Service::Service(EventLoop& loop, ServerThreads& threads, const Folder& folder,
                 const ServiceOptions& options, Tell tell)
    : loop_(loop),
      threads_(threads),
      folder_(folder),
      tell_(std::move(tell)),
      max_bytes_(options.max_bytes),
      has_partners_(!options.servers.empty()),
      writer_(
          folder.database(),
          [this](const std::string& failure) {
            cannot_write_ = !failure.empty();
            handle_.post([this, failure] {
              tell_(failure.empty()
                        ? "the keeper can write again"
                        : "the keeper cannot write, so it confirms nothing: " + failure);
            });
          },
          folder.is_to_be_restored()),
      patience_(loop, [this] { tell_of_wait(); }) {
  patience_.set(has_partners_ ? loop.now() + kTellOfWaitAfter : kNever);
  const ServerConfig common = config_for(options);
  try {
    threads.for_each_shard([&](size_t shard) {
      ServerConfig config = common;
      config.shard = shard;
      config.entropy = random_secret();
      shards_[shard] = std::make_unique<Shard>(*this, config, shard);
    });
    review_condition();
    review_room();
    review_stalls();
    purge();
  } catch (...) {
    stop();
    throw;
  }
  threads.for_each_shard([this](size_t shard) { shards_[shard]->server(); });
}

Service::~Service() { stop(); }

void Service::stop() {
  handle_.close();
  threads_.for_each_shard([this](size_t shard) { shards_[shard].reset(); });
}

void Service::handle(const ServerThread::Arrival& arrival) {
  Shard& shard = *shards_[sorting_of(arrival.datagram).shard];
  shard.server().handle_datagram(shard.now(), arrival.from, arrival.source, arrival.datagram,
                                 arrival.pace);
}

bool Service::await_shards(Duration within, const std::function<bool(size_t)>& is_ready) {
  for (const Time patience = boot_time() + within;; std::this_thread::sleep_for(2ms)) {
    std::atomic<bool> all_are = true;
    threads_.for_each_shard([&](size_t shard) {
      if (!is_ready(shard)) all_are = false;
    });
    if (all_are || cannot_write_ || boot_time() >= patience) return all_are;
  }
}

void Service::move_server(size_t server, const Address& address) {
  threads_.for_each_shard(
      [&](size_t shard) { shards_[shard]->server().move_server(server, address); });
}

void Service::tell_of_wait() {
  tell_(
      status().counters.of_other_versions > 0
          ? "the keeper is waiting for a server that runs another release. Upgrade all three"
          : "the keeper is waiting to catch up with the other two servers. All three need the same "
            "key file and the same --servers, and must reach each other by UDP. If one is gone for "
            "good, replace it");
  if (is_copy_) {
    tell_(
        "the keeper's folder is a copy. If no other server has its original, run once with "
        "--restore if this is a backup, or with --moved if it was copied after the server's last "
        "stop");
  }
}

void Service::retire() {
  threads_.for_each_shard(
      [this](size_t shard) { shards_[shard]->server().retire(shards_[shard]->now()); });
  await_shards(kRetiredWithin,
               [this](size_t shard) { return shards_[shard]->server().has_retired(); });
}

void Service::try_disk() {
  std::array<uint64_t, kShards> batches{};
  threads_.for_each_shard(
      [&](size_t shard) { batches[shard] = shards_[shard]->server().try_disk(); });
  if (!await_shards(kRemovedWithin, [&](size_t shard) {
        return shards_[shard]->server().has_synced(batches[shard]);
      }))
    throw std::runtime_error("the server cannot write, so nothing was removed");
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

void Service::list(Duration idle, bool removes, const std::stop_token& stop,
                   const std::function<bool(const Listing&)>& tell) {
  // So few that live calls hardly wait.
  constexpr size_t kAtOnce = 64;
  if (status().condition != Condition::kServing)
    throw std::runtime_error("the server has yet to catch up with the others");
  // It sees its partners' writes, but not who is connected to them.
  if (removes && has_partners_ && idle == 0s)
    throw std::runtime_error(
        "one of three servers removes only calls that have been idle for a day");
  if (removes) try_disk();
  const Time given_up_at = boot_time() + Calendar::kDateIsSetWithin + 10s;
  for (; removes && status().doubts_date; std::this_thread::sleep_for(100ms)) {
    if (stop.stop_requested()) return;
    if (boot_time() >= given_up_at) {
      throw std::runtime_error(
          "the server has had a long stop by its own date, and its partners or callers disagree. "
          "Check its clock");
    }
  }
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

Service::Status Service::status() const {
  Status total{Condition::kServing};
  for (const auto& shard : shards_) {
    const Status one = shard->status();
    const auto [least, most] = std::minmax({total.condition, one.condition});
    total.condition = most > Condition::kServing ? most : least;
    total.counters.add(one.counters);
    total.heard |= one.heard;
    if (total.read_failure.empty()) total.read_failure = one.read_failure;
    total.doubts_date |= one.doubts_date;
    total.polled_at = std::min(total.polled_at, one.polled_at);
  }
  return total;
}

std::string_view Service::trouble() const {
  if (cannot_write_) return "The keeper cannot write.\n";
  if (is_stalled_) return "The keeper's disk does not answer.\n";
  if (status().condition == Condition::kServing || boot_time() < started_ + kCaughtUpWithin)
    return {};
  return "The keeper has yet to catch up with the other servers.\n";
}

ServerConfig Service::config_for(const ServiceOptions& options) {
  const std::filesystem::path file =
      options.key_file.empty() ? folder_.default_key() : options.key_file;
  const bool restore = folder_.is_to_be_restored();
  const std::optional<PublicKey> owner = writer_.owner();
  const auto refuse = [&](std::string_view what) {
    return std::runtime_error(
        fmt::format("the key file {} {}. Give the right one with --key-file. If it is lost, run "
                    "once with --restore, and every call must then be reopened",
                    file.native(), what));
  };
  if (owner && !restore && !std::filesystem::exists(file)) throw refuse("is missing");
  const Secret secret = load_secret(file, "lanternhall-keeper-1 ", "key");
  const PublicKey key = key_of(real_suite(), secret);
  if (owner && owner != key && !restore) throw refuse("is another keeper's");
  // One of three stays a copy until it has caught up with an original.
  is_copy_ = writer_.is_copy() && !restore;
  if (is_copy_ && !has_partners_) throw Copied();
  uint64_t custody = 0;
  if (has_partners_) {
    const Secret names = real_suite().derive(secret, "lanternhall 1 commit marks");
    custody = writer_.mark_commits_in_memory(
        real_suite().short_hash(names, encode(static_cast<uint8_t>(options.server))));
  } else {
    writer_.mark_commits_on_disk();
  }
  if (!is_copy_) writer_.adopt();
  if (owner != key) writer_.set_owner(key);
  // So that each thread spends the same share of its time on them, however many shards it has.
  Limits limits = options.limits;
  limits.between_welcomes = limits.between_welcomes * kShards / threads_.size();
  return {.suite = &real_suite(),
          .secret = secret,
          .wall_clock = unix_time(),
          .run_step = Reader(random_secret()).fixed<uint32_t>() >> 8,
          .servers = options.servers,
          .server = options.server,
          .restore = restore,
          .is_copy = is_copy_,
          .custody = custody,
          .limits = limits,
          .commons = std::make_shared<Commons>()};
}

void Service::purge() {
  writer_.purge_erased();
  purger_.set(loop_.now() + kPurgeEvery);
}

void Service::review_room() {
  room_review_.set(loop_.now() + kReviewRoomEvery);
  const bool is_short =
      folder_.is_nearly_full(writer_.free_bytes()) || status().counters.journal_bytes >= max_bytes_;
  if (std::exchange(short_of_room_, is_short) == is_short) return;
  threads_.for_each_shard(
      [&](size_t shard) { shards_[shard]->server().set_short_of_room(is_short); });
  tell_(is_short ? "the keeper is short of room, so it refuses new calls"
                 : "the keeper has room for new calls again");
}

void Service::review_stalls() {
  stall_review_.set(loop_.now() + kReviewStallsEvery);
  const std::optional<uint64_t> work = writer_.work_under_way();
  write_stalls_ = std::exchange(last_work_, work) == work && work ? write_stalls_ + 1 : 0;
  const Time polled_at = status().polled_at;
  read_stalls_ = std::exchange(last_poll_, polled_at) == polled_at ? read_stalls_ + 1 : 0;
  const bool is_stalled = std::max(write_stalls_, read_stalls_) >= kLongestStall;
  if (is_stalled_.exchange(is_stalled) == is_stalled) return;
  tell_(is_stalled ? "the keeper's disk does not answer, so it confirms nothing"
                   : "the keeper's disk answers again");
}

void Service::review_condition() {
  const auto [condition, counters, cause, polled_at, heard, doubts_date] = status();
  if (condition == Condition::kDamaged) {
    throw std::runtime_error(fmt::format("{} cannot be read: {}. {}", folder_.database().native(),
                                         cause.empty() ? "it is damaged" : cause, kCureForDamage));
  }
  if (condition == Condition::kMisplaced) {
    throw std::runtime_error(
        "it is that of one of three servers. Give the same --servers as before, with this server "
        "in the same place. To go on alone, run once with --restore");
  }
  if (condition == Condition::kSuperseded) {
    throw std::runtime_error(
        "another of the three servers was restored, and calls have gone on there. To make three "
        "again, move keeper.db and keeper.db-wal away. Keep them if calls went on here too");
  }
  if (condition == Condition::kOutnumbered) {
    throw std::runtime_error(
        "it was restored to go on alone, but the other two servers still serve its calls. To join "
        "them, move keeper.db and keeper.db-wal away, and give the same --servers as before");
  }
  if (condition == Condition::kForeign) {
    throw std::runtime_error(fmt::format(
        "{} was begun without --servers, and the other servers have stores of their own. Delete "
        "keeper.db and keeper.db-wal here if the others hold the calls, or there if this one does",
        folder_.database().native()));
  }
  if (condition == Condition::kServing) patience_.set(kNever);
  if (condition == Condition::kServing && std::exchange(is_copy_, false)) writer_.adopt_soon();
  const Condition before = std::exchange(condition_, condition);
  if (before == Condition::kServing && condition != before)
    patience_.set(loop_.now() + kTellOfWaitAfter);
  if (before == Condition::kStarting && condition != before) folder_.set_to_be_restored(false);
  if (has_partners_ && condition == Condition::kServing && condition != before)
    tell_("the keeper has caught up");
  const uint64_t times_forgotten = counters.times_forgotten;
  if (std::exchange(times_forgotten_, times_forgotten) != times_forgotten) {
    tell_("the keeper's disk lacks something that it had confirmed, so its calls must be reopened");
  }
}

}  // namespace lanternhall::keeper
