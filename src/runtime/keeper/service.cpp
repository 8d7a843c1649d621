#include "runtime/keeper/service.h"

#include <fmt/format.h>

#include "runtime/os/entropy.h"
#include "runtime/state/identity.h"

namespace lanternhall::keeper {
namespace {

constexpr Duration kReviewRoomEvery = 1s;
constexpr Duration kTellOfWaitAfter = 5s;

}  // namespace

Service::Service(EventLoop& loop, const Folder& folder, const ServiceOptions& options,
                 Server::Output& output, Tell tell)
    : loop_(loop),
      folder_(folder),
      tell_(std::move(tell)),
      max_bytes_(options.max_bytes),
      storage_(folder.database(), loop, std::bind_front(&Service::on_written, this)),
      server_(config_for(options), storage_, output, loop.now()),
      patience_(loop, [this] {
        tell_(
            "the keeper is waiting to catch up with the other two servers. All three need the same "
            "key file and the same --servers, and must reach each other by UDP");
      }) {
  review_condition();
  review_room();
  patience_.set(options.servers.empty() ? kNever : loop.now() + kTellOfWaitAfter);
}

ServerConfig Service::config_for(const ServiceOptions& options) {
  const std::filesystem::path file =
      options.key_file.empty() ? folder_.default_key() : options.key_file;
  const bool restore = folder_.is_to_be_restored();
  const std::optional<PublicKey> owner = storage_.owner();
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
  if (owner != key) storage_.set_owner(key);
  return {.suite = &real_suite(),
          .secret = secret,
          .entropy = random_secret(),
          .wall_clock = std::chrono::duration_cast<Duration>(
              std::chrono::system_clock::now().time_since_epoch()),
          .servers = options.servers,
          .server = options.server,
          .restore = restore,
          .limits = options.limits};
}

void Service::on_written(const std::string& failure) {
  if (failure != std::exchange(failure_, failure)) {
    tell_(failure.empty() ? "the keeper can write again"
                          : "the keeper cannot write, so it confirms nothing: " + failure);
  }
  const bool is_first = failure.empty() && server_.condition() == Condition::kStarting;
  server_.handle_write_done(loop_.now(), failure.empty());
  if (is_first) folder_.set_to_be_restored(false);
  if (loop_.now() >= review_room_at_) review_room();
}

void Service::review_room() {
  review_room_at_ = loop_.now() + kReviewRoomEvery;
  const bool is_short = folder_.is_nearly_full() || server_.counters().journal_bytes >= max_bytes_;
  if (std::exchange(short_of_room_, is_short) == is_short) return;
  server_.set_short_of_room(is_short);
  tell_(is_short ? "the keeper is short of room, so it refuses new calls"
                 : "the keeper has room for new calls again");
}

void Service::review_condition() {
  const Condition condition = server_.condition();
  if (condition == Condition::kDamaged) {
    const std::string& cause = storage_.read_failure();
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
  if (std::exchange(condition_, condition) == Condition::kCatchingUp &&
      condition == Condition::kServing) {
    tell_("the keeper has caught up");
  }
}

void Service::poll() {
  // A full keeper may write nothing, and must still notice that room was made.
  if (short_of_room_ && loop_.now() >= review_room_at_) review_room();
  server_.poll(loop_.now());
  timer_.set(std::min(server_.deadline(), short_of_room_ ? review_room_at_ : kNever));
  review_condition();
  const uint64_t times_forgotten = server_.counters().times_forgotten;
  if (std::exchange(times_forgotten_, times_forgotten) != times_forgotten) {
    tell_("the keeper's disk lacks something that it had confirmed, so its calls must be reopened");
  }
}

}  // namespace lanternhall::keeper
