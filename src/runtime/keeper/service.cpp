#include "runtime/keeper/service.h"

#include <fmt/format.h>

#include "core/keeper/wire/channel.h"
#include "runtime/keeper/machine_memory.h"
#include "runtime/keeper/shard.h"
#include "runtime/os/entropy.h"

namespace lanternhall::keeper {
namespace {

constexpr Duration kReviewRoomEvery = 1s;
constexpr Duration kReviewStallsEvery = 1s;
constexpr int kLongestStall = 10;  // of those
constexpr Duration kRetiredWithin = 2s;
constexpr Duration kPurgeEvery = 5s;
constexpr Duration kTellOfWaitAfter = 5s;

}  // namespace

Service::Service(EventLoop& loop, ServerThreads& threads, const Folder& folder,
                 const ServiceOptions& options, Tell tell)
    : loop_(loop),
      threads_(threads),
      folder_(folder),
      tell_(std::move(tell)),
      max_bytes_(options.max_bytes),
      has_partners_(!options.servers.empty()),
      place_(options.server),
      has_moved_(options.placement > 0),
      key_file_(options.key_file.empty() ? folder.default_key() : options.key_file),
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
  last_stop_id_ = common.stop_id();
  try {
    threads.for_each_shard([&](size_t shard) {
      ServerConfig config = common;
      config.shard = shard;
      config.entropy = random_secret();
      shards_[shard] = std::make_unique<Shard>(*this, config, shard);
    });
    review_condition();
    tell_of_stops();
    review_room();
    review_stalls();
    review_release();
    if (finalised() < this_release() && !finalises_itself_) tell_(unfinished_upgrade());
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

void Service::set_tokens(const std::vector<std::string>& tokens) {
  threads_.for_each_shard([&](size_t shard) { shards_[shard]->server().set_tokens(tokens); });
}

Service::ActivityBatches Service::read_activity() {
  ActivityBatches batches;
  threads_.for_each_shard([&](size_t shard) {
    batches[shard] = shards_[shard]->server().read_activity(shards_[shard]->now());
  });
  return batches;
}

void Service::acknowledge_activity(const ActivityBatches& batches) {
  threads_.for_each_shard(
      [&](size_t shard) { shards_[shard]->server().acknowledge_activity(batches[shard].through); });
}

void Service::tell_of_wait() {
  patience_.set(loop_.now() + kTellOfWaitAfter);
  const std::string reason = reason_to_wait();
  if (std::exchange(told_of_wait_, reason) != reason) tell_(reason);
}

void Service::retire() {
  threads_.for_each_shard(
      [this](size_t shard) { shards_[shard]->server().retire(shards_[shard]->now()); });
  await_shards(kRetiredWithin,
               [this](size_t shard) { return shards_[shard]->server().has_retired(); });
}

Service::Status Service::status() const {
  Status total{Condition::kServing};
  for (const auto& shard : shards_) {
    const Status one = shard->status();
    const auto [least, most] = std::minmax({total.condition, one.condition});
    total.condition = most > Condition::kServing ? most : least;
    total.lacks_proof |= one.lacks_proof;
    total.counters.add(one.counters);
    total.heard |= one.heard;
    for (size_t server = 0; server < kMaxServers; ++server) {
      const std::optional<Releases>& said = one.partners[server];
      if (!said) continue;
      const Releases so_far = total.partners[server].value_or(*said);
      total.partners[server] = {std::min(so_far.running, said->running),
                                std::max(so_far.finalised, said->finalised)};
    }
    if (total.read_failure.empty()) total.read_failure = one.read_failure;
    total.polled_at = std::min(total.polled_at, one.polled_at);
  }
  if (began_with_a_loss_) ++total.counters.times_forgotten;
  return total;
}

std::string_view Service::trouble() const {
  if (cannot_write_) return "The keeper cannot write.\n";
  if (is_stalled_) return "The keeper's disk does not answer.\n";
  // A lone server already takes requests while it writes its first batch.
  if (!has_partners_ || status().condition == Condition::kServing) return {};
  return "The keeper has yet to catch up with the other servers.\n";
}

ServerConfig Service::config_for(const ServiceOptions& options) {
  const bool is_ordered = folder_.is_to_be_restored();
  std::optional<PublicKey> owner = writer_.owner();
  const auto refuse = [&](std::string_view what) {
    return std::runtime_error(fmt::format(
        "the key file {} {}. Give the right one with --key-file. {}", key_file_.native(), what,
        has_partners_ ? "If the other servers hold the calls and have this key, delete keeper.db "
                        "and keeper.db-wal here"
                      : "If it is lost, run once with --restore, and every call must then be "
                        "reopened"));
  };
  if (owner && !is_ordered && !std::filesystem::exists(key_file_)) throw refuse("is missing");
  secret_ = load_key(key_file_);
  const PublicKey key = key_of(real_suite(), secret_);
  // A server that is started before its key has been copied makes one of its own.
  if (owner && owner != key && !is_ordered) {
    if (writer_.holds_calls()) throw refuse("is another keeper's");
    writer_.begin_afresh();
    owner.reset();
  }
  // A copy stays one until the server serves, so that a crash before then loses no mark. One of
  // three first catches up with an original. A lone server has nothing better than its backup.
  is_copy_ = writer_.is_copy() && !is_ordered;
  bool restore = is_ordered || (writer_.is_backup() && !has_partners_);
  if (!has_partners_) writer_.mark_commits_on_disk();
  if (is_copy_ && !has_partners_ && !restore) throw Copied();
  const Secret names = real_suite().derive(secret_, "lanternhall 1 commit marks");
  const uint64_t name =
      real_suite().short_hash(names, encode(static_cast<uint8_t>(options.server)));
  const uint64_t custody = writer_.mark_commits_in_memory(name);
  // A store that was put back in its place is a backup in all but its mark.
  if (owner == key && !is_ordered && writer_.was_rolled_back()) {
    is_copy_ = true;
    restore = !has_partners_;
    began_with_a_loss_ = restore && !writer_.is_backup();
  }
  if (!is_copy_) writer_.adopt();
  finalises_itself_ = !owner && !options.page_is_elsewhere;
  if (finalises_itself_ && !has_partners_) writer_.finalise(this_release());
  commons_->finalised = writer_.finalised();
  if (owner != key) writer_.set_owner(key);
  // So that each thread spends the same share of its time on them, however many shards it has.
  Limits limits = options.limits;
  limits.between_welcomes = limits.between_welcomes * kShards / threads_.size();
  const std::filesystem::path former = former_key_file();
  return {.suite = &real_suite(),
          .secret = secret_,
          .wall_clock = unix_time(),
          .wall_clock_read_at = boot_time(),
          .run_step = Reader(random_secret()).fixed<uint32_t>() >> 8,
          .servers = options.servers,
          .server = options.server,
          .placement = options.placement,
          .restore = restore,
          .has_new_key = owner != key,
          .former_secret =
              std::filesystem::exists(former) ? std::optional(load_key(former)) : std::nullopt,
          .is_copy = is_copy_ && !restore,
          .custody = custody,
          .memory = map_host_notes(name),
          .limits = limits,
          .reports_activity = options.reports_activity,
          .commons = commons_};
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
  const auto [condition, lacks_proof, counters, cause, polled_at, heard, partners] = status();
  if (condition == Condition::kDamaged) {
    throw std::runtime_error(fmt::format("{} cannot be read: {}. {}", folder_.database().native(),
                                         cause.empty() ? "it is damaged" : cause, kCureForDamage));
  }
  if (condition == Condition::kMisplaced) {
    throw std::runtime_error(
        "it is that of one of three servers. Give the same --servers as before, with this server "
        "in the same place. To go on alone, run once with --restore");
  }
  if (condition == Condition::kNeedsNewKey) {
    throw std::runtime_error(fmt::format(
        "it is that of one of three servers, so give the same --servers as before. To go on alone "
        "it needs a new key, since the other two may still serve its calls. For that, rename {} to "
        "{}{}, and start again",
        key_file_.native(), former_key_file().native(),
        folder_.is_to_be_restored() ? "" : ", run once with --restore"));
  }
  if (condition == Condition::kSuperseded) {
    throw std::runtime_error(
        "another of the three servers was restored, and calls have gone on there. To make three "
        "again, move keeper.db and keeper.db-wal away, and take that server's key. Keep them if "
        "calls went on here too");
  }
  if (condition == Condition::kMoved) {
    std::atomic<uint64_t> placement = 0;
    threads_.for_each_shard([&](size_t shard) {
      const Server& server = shards_[shard]->server();
      if (server.condition() == Condition::kMoved) placement = server.placement();
    });
    throw std::runtime_error(fmt::format(
        "this server has moved to another machine, with --placement {}. To move it here, point its "
        "name at this machine, and give a higher --placement",
        placement.load()));
  }
  if (condition == Condition::kOutnumbered) {
    throw std::runtime_error(
        "it was restored to go on alone, but the other two servers still serve its calls. To join "
        "them, move keeper.db and keeper.db-wal away, put the former key back, and give the same "
        "--servers as before");
  }
  if (condition == Condition::kOutdated) {
    throw std::runtime_error(fmt::format(
        "the other servers were finalised at a later release than {}. Install theirs here",
        to_string(this_release())));
  }
  if (condition == Condition::kForeign) {
    throw std::runtime_error(fmt::format(
        "{} was begun without --servers, and the other servers have stores of their own. Delete "
        "keeper.db and keeper.db-wal here if the others hold the calls, or there if this one does",
        folder_.database().native()));
  }
  if (condition == Condition::kServing) {
    patience_.set(kNever);
    told_of_wait_.clear();
    review_release();
  }
  if (condition == Condition::kServing && std::exchange(is_copy_, false)) {
    writer_.adopt_soon();
    if (!has_partners_) tell_("the keeper has started on a backup, so its calls must be reopened");
  }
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
