#include "console/keeper_program.h"

#include <fmt/format.h>
#include <unistd.h>

#include "console/metrics.h"
#include "runtime/net/addresses.h"
#include "runtime/os/entropy.h"
#include "runtime/os/files.h"
#include "runtime/os/or_throw.h"
#include "session/groups.h"
#include "session/text.h"

namespace lanternhall {
namespace {

namespace fs = std::filesystem;

constexpr Duration kRetryEvery = 500ms;
constexpr Duration kReadTokensEvery = 1s;
constexpr uintmax_t kBytesToStart = 1'000'000;

void tell(const std::string& words) {
  std::fputs(fmt::format("lanternhall: {}\n", printable(words)).c_str(), stderr);
}

std::runtime_error unusable(const fs::path& folder, const std::exception& error) {
  std::string words =
      fmt::format("cannot use the state folder {}: {}", folder.native(), error.what());
  if (dynamic_cast<const Damaged*>(&error)) words += fmt::format(". {}", keeper::kCureForDamage);
  return std::runtime_error(printable(words));
}

keeper::ServiceOptions service_options(const KeeperOptions& given) {
  keeper::ServiceOptions options{.key_file = given.key_file, .placement = given.placement};
  options.limits.new_calls_per_hour = given.new_calls_per_hour;
  options.limits.records = given.max_stored_calls;
  options.limits.chat_days = given.keep_chat_days;
  if (given.max_state_mb > 0) options.max_bytes = given.max_state_mb * 1'000'000;
  return options;
}

bool is_on_a_full_disk(const fs::path& folder) {
  std::error_code error;
  fs::path existing = fs::absolute(folder, error);
  while (existing.has_relative_path() && !fs::exists(existing, error))
    existing = existing.parent_path();
  const fs::space_info space = fs::space(existing, error);
  return !error && space.capacity > 0 && space.available < kBytesToStart &&
         fs::is_directory(existing, error) && access(existing.c_str(), W_OK) == 0;
}

fs::path default_folder(const Address& bound, bool is_passing) {
  fs::path folder;
  try {
    folder = keeper::Folder::default_for(bound);
    if (is_passing) keeper::Folder::inherit_default(bound);
    make_private_folder(folder);
    return folder;
  } catch (const std::runtime_error& error) {
    if (!folder.empty() && is_on_a_full_disk(folder)) return folder;
    throw std::runtime_error(printable(fmt::format(
        "there is no folder for calls' logs ({}). Give one with --state-dir", error.what())));
  }
}

std::vector<Address> addresses_of(const std::string& url) {
  try {
    return resolve(or_throw(site_of(as_origin(url))));
  } catch (const std::runtime_error&) {
    return {};
  }
}

// A page whose name leads nowhere is served by nobody yet.
bool is_elsewhere(const PageUrls& page) {
  if (page.own.empty() || std::ranges::count(page.own, page.shared) > 0) return false;
  const std::vector<Address> shared = addresses_of(page.shared);
  return !shared.empty() && std::ranges::none_of(page.own, [&](const std::string& url) {
    return std::ranges::find_first_of(shared, addresses_of(url)) != shared.end();
  });
}

// For a stopped server. `mark` gives what to tell the operator.
void mark_folder(const KeeperOptions& options, const Address& listen, std::string_view verb,
                 const std::function<std::string_view(const keeper::Folder&)>& mark) {
  const fs::path path =
      options.state_dir.empty() ? keeper::Folder::default_for(listen) : fs::path(options.state_dir);
  try {
    if (!fs::exists(path / "keeper.db"))
      throw std::runtime_error(fmt::format("it holds nothing to {}", verb));
    const std::string words = fmt::format("{} is {}", path.native(), mark(keeper::Folder(path)));
    std::puts(printable(words).c_str());
  } catch (const std::runtime_error& error) {
    throw unusable(path, error);
  }
}

}  // namespace

KeeperProgram::KeeperProgram(EventLoop& loop, ServerThreads& threads, const KeeperOptions& options,
                             bool is_passing, const PageUrls& page)
    : loop_(loop),
      threads_(threads),
      options_(service_options(options)),
      path_(options.state_dir.empty() ? default_folder(threads.address(), is_passing)
                                      : fs::path(options.state_dir)),
      is_passing_(is_passing && options.state_dir.empty()) {
  if (!options.webhook.empty())
    receiver_ = Webhook::Receiver::read(options.webhook, options.webhook_secret_file);
  options_.reports_activity = receiver_.has_value();
  if (!options.token_file.empty()) {
    options_.limits.tokens = token_file_.emplace(options.token_file).tokens();
    if (options_.limits.tokens.empty()) {
      tell("--token-file holds no token, so nobody can start a call");
      // An empty list would let everyone start one.
      options_.limits.tokens = {fmt::format("{:02x}", fmt::join(random_secret(), ""))};
    }
    token_reader_.set(loop.now() + kReadTokensEvery);
  }
  if (!options.servers.empty()) {
    const PartnerNames& names =
        partners_.emplace(loop, options.servers, options.position, threads.address());
    options_.servers = names.addresses();
    options_.server = names.own_place();
    // Only a new store needs to know, so no later start waits for these names.
    options_.page_is_elsewhere = !fs::exists(path_ / "keeper.db") && is_elsewhere(page);
    for (const std::string& failure : names.failures()) tell(failure + ". The keeper keeps trying");
  }
  open();
}

void KeeperProgram::open() {
  try {
    if (!folder_) folder_.emplace(path_).set_inheritable(is_passing_);
    if (folder_) opened_ = &service_.emplace(loop_, threads_, *folder_, options_, tell);
    if (service_ && partners_) partners_->keep_informed(*service_);
    if (service_ && receiver_) webhook_.emplace(*receiver_, *service_, tell);
    if (waits_for_room_) tell("the keeper can write again");
  } catch (const keeper::Copied& error) {
    // Members who need only to be introduced can go on meanwhile.
    waits_for_room_ = false;
    tell(unusable(path_, error).what());
  } catch (const Damaged& error) {
    throw unusable(path_, error);
  } catch (const std::runtime_error& error) {
    // Room may have been made since it failed, so that is worth one more try.
    const bool is_full = is_on_a_full_disk(path_);
    const bool was_full = waits_for_room_.exchange(is_full);
    if (!is_full && !was_full) throw unusable(path_, error);
    if (!was_full) {
      tell(fmt::format("the disk of {} is full, so the keeper confirms nothing until there is room",
                       path_.native()));
    }
    retry_.set(loop_.now() + kRetryEvery);
  }
  try {
    if (service_) commands_.emplace(path_, *service_);
  } catch (const std::runtime_error& error) {
    tell(error.what());
  }
}

void KeeperProgram::read_tokens() {
  token_reader_.set(loop_.now() + kReadTokensEvery);
  if (service_ && token_file_ && token_file_->refresh(tell))
    service_->set_tokens(token_file_->tokens());
}

std::optional<Release> KeeperProgram::finalised() const {
  const keeper::Service* service = opened_;
  return service != nullptr ? std::optional(service->finalised()) : std::nullopt;
}

KeeperProgram::~KeeperProgram() {
  if (!is_passing_ || !service_ || !folder_) return;
  if (service_->status().counters.records > 0) return;
  webhook_.reset();
  commands_.reset();
  service_.reset();
  std::error_code ignored;
  fs::remove_all(folder_->path(), ignored);
}

std::string_view KeeperProgram::trouble() const {
  if (const keeper::Service* service = opened_) return service->trouble();
  return waits_for_room_ ? "The keeper's disk is full.\n"
                         : "The keeper's folder is a copy, and needs --restore or --moved.\n";
}

std::string KeeperProgram::metrics() const {
  const keeper::Service::Status status = service_ ? service_->status() : keeper::Service::Status{};
  const keeper::Counters& total = status.counters;
  const bool serves = status.condition == keeper::Condition::kServing && trouble().empty();
  const bool is_short = total.records >= options_.limits.records ||
                        (service_ ? service_->is_short_of_room() : waits_for_room_.load());
  const std::array figures{
      figure("", "serving", "1 while it has caught up and its disk works", serves ? 1 : 0),
      figure("", "short_of_room", "1 while it refuses new calls for want of room",
             is_short ? 1 : 0),
      figure("", "partners_missing", "Other servers of the three that it does not hear",
             options_.servers.empty() ? 0 : keeper::kMaxServers - 1 - status.heard.count()),
      figure("", "awaits_finalising", "1 from an upgrade until the operator finalises it",
             finalised().value_or(this_release()) < this_release() ? 1 : 0),
      figure("", "records", "Calls whose logs it holds", total.records),
      figure("", "loaded_records", "Of those, the ones in memory", total.loaded_records),
      figure("", "connections", "Members connected", total.connections),
      figure("", "journal_bytes", "Size of the journal's rows", total.journal_bytes),
      figure("", "datagrams_total", "Datagrams received", total.datagrams),
      figure("", "malformed_datagrams_total", "Datagrams that did not parse or open",
             total.malformed),
      figure("", "handshakes_total", "Connections made", total.handshakes),
      figure("", "votes_total", "Votes given", total.votes),
      figure("", "objections_total", "Ballots that a host objected to", total.objections),
      figure("", "hosts_total", "Hosts that took office", total.certificates),
      figure("", "rows_total", "Rows added to the journal", total.rows),
      figure("", "commits_total", "Groups of rows synced", total.commits),
      figure("", "failed_commits_total", "Commits that failed", total.failed_commits),
      figure("", "read_datagrams_total", "Datagrams of log sent to members", total.pages_read),
      figure("", "copied_datagrams_total", "Datagrams of log taken from other servers",
             total.pages_copied),
      figure("", "denied_total", "Requests of those who are banned or shut out", total.denied),
      figure("", "refused_calls_total", "New calls refused", total.refused_calls),
      figure("", "refused_tokens_total", "Of those, for want of a token", total.refused_tokens),
      figure("", "shed_total", "Requests put off by a full queue or a quota", total.shed),
      figure("", "shed_writes_total", "Of those, the writes of hosts", total.shed_writes),
      figure("", "webhook_events_total", "Events that the webhook's receiver has taken",
             webhook_ ? webhook_->delivered() : 0),
      figure("", "webhook_failing", "1 while that receiver takes none",
             webhook_ && webhook_->is_failing() ? 1 : 0),
      figure("", "forgotten_total", "Times that it learned of lost writes", total.times_forgotten),
  };
  return exposition("lanternhall_rendezvous_keeper_", figures);
}

void order_restore(const KeeperOptions& options, const Address& listen) {
  mark_folder(options, listen, "restore", [](const keeper::Folder& folder) {
    folder.set_to_be_restored(true);
    return "marked as restored. Start the server as usual; each of its calls must then be reopened";
  });
}

void accept_move(const KeeperOptions& options, const Address& listen) {
  mark_folder(options, listen, "move", [](const keeper::Folder& folder) {
    Database store = keeper::open_store(folder.database(), false);
    if (keeper::is_backup(store))
      throw std::runtime_error(
          "it is a backup, and may lack events. Start the server on it as usual");
    keeper::adopt(store, folder.database());
    return "marked as moved whole. Start the server as usual";
  });
}

}  // namespace lanternhall
