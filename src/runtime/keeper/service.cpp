#include "runtime/keeper/service.h"

#include <fmt/format.h>

#include "core/keeper/server/commons.h"
#include "runtime/os/entropy.h"
#include "runtime/state/identity.h"

namespace lanternhall::keeper {
namespace {

constexpr Duration kReviewRoomEvery = 1s;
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

  void publish() {
    const Status status{server_.condition(), server_.counters(), storage_.read_failure()};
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
      writer_(folder.database(),
              [this](const std::string& failure) {
                handle_.post([this, failure] {
                  tell_(failure.empty()
                            ? "the keeper can write again"
                            : "the keeper cannot write, so it confirms nothing: " + failure);
                });
              }),
      patience_(loop, [this] {
        tell_(
            "the keeper is waiting to catch up with the other two servers. All three need the same "
            "key file and the same --servers, and must reach each other by UDP");
      }) {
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

void Service::await_sync(const std::array<uint64_t, kShards>& batches) {
  for (const Time patience = boot_time() + 1min; boot_time() < patience;) {
    std::atomic<bool> is_synced = true;
    threads_.for_each_shard([&](size_t shard) {
      if (!shards_[shard]->server().has_synced(batches[shard])) is_synced = false;
    });
    if (is_synced) return;
    std::this_thread::sleep_for(2ms);
  }
  throw std::runtime_error(
      "the server cannot write. Some further calls may be removed once it can");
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
  std::vector<std::optional<RecordId>> cursors(kShards, RecordId{});
  while (std::ranges::any_of(cursors, [](const auto& cursor) { return cursor.has_value(); })) {
    std::array<std::vector<Listing>, kShards> found;
    std::array<uint64_t, kShards> batches{};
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
        if (removes) batches[index] = shard.server().remove(shard.now(), next->record);
        found[index].push_back(*next);
      }
    });
    await_sync(batches);
    for (const std::vector<Listing>& some : found) {
      if (!std::ranges::all_of(some, tell)) return;
    }
    // Only now, since what the other shards have removed must be told.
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
    if (total.read_failure.empty()) total.read_failure = one.read_failure;
  }
  return total;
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
  if (owner != key) writer_.set_owner(key);
  // So that each thread spends the same share of its time on them, however many shards it has.
  Limits limits = options.limits;
  limits.between_welcomes = limits.between_welcomes * kShards / threads_.size();
  return {.suite = &real_suite(),
          .secret = secret,
          .wall_clock = std::chrono::duration_cast<Duration>(
              std::chrono::system_clock::now().time_since_epoch()),
          .servers = options.servers,
          .server = options.server,
          .restore = restore,
          .limits = limits,
          .commons = std::make_shared<Commons>()};
}

void Service::purge() {
  writer_.purge_erased();
  purger_.set(loop_.now() + kPurgeEvery);
}

void Service::review_room() {
  room_review_.set(loop_.now() + kReviewRoomEvery);
  const bool is_short = folder_.is_nearly_full() || status().counters.journal_bytes >= max_bytes_;
  if (std::exchange(short_of_room_, is_short) == is_short) return;
  threads_.for_each_shard(
      [&](size_t shard) { shards_[shard]->server().set_short_of_room(is_short); });
  tell_(is_short ? "the keeper is short of room, so it refuses new calls"
                 : "the keeper has room for new calls again");
}

void Service::review_condition() {
  const auto [condition, counters, cause] = status();
  if (condition == Condition::kDamaged) {
    throw std::runtime_error(fmt::format(
        "{} cannot be read: {}. One of three servers can start again with an empty folder. A lone "
        "one needs a backup, and --restore",
        folder_.database().native(), cause.empty() ? "it is damaged" : cause));
  }
  if (condition == Condition::kMisplaced) {
    throw std::runtime_error(
        "it is that of one of three servers. Give the same --servers as before, with this server "
        "in the same place. To go on alone, run once with --restore");
  }
  if (condition == Condition::kServing) patience_.set(kNever);
  const Condition before = std::exchange(condition_, condition);
  if (before == Condition::kStarting && condition != before) folder_.set_to_be_restored(false);
  if (has_partners_ && condition == Condition::kServing && condition != before)
    tell_("the keeper has caught up");
  const uint64_t times_forgotten = counters.times_forgotten;
  if (std::exchange(times_forgotten_, times_forgotten) != times_forgotten) {
    tell_("the keeper's disk lacks something that it had confirmed, so its calls must be reopened");
  }
}

}  // namespace lanternhall::keeper
