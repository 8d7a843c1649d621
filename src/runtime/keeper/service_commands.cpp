// The part of Service that watches for what needs one of the operator's commands: a stop whose
// length is unknown, a wait for partners, and an upgrade that is not finalised.

#include <fmt/format.h>

#include "runtime/keeper/shard.h"
#include "runtime/keeper/stop_length.h"
#include "runtime/net/addresses.h"

namespace lanternhall::keeper {
namespace {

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

std::string Service::obstacle_to_finalising(const Status& now) const {
  for (size_t server = 0; has_partners_ && server < kMaxServers; ++server) {
    const std::optional<Releases>& partner = now.partners[server];
    if (server == place_ || (partner && partner->running == this_release())) continue;
    const std::string name = fmt::format("server {} of --servers", server + 1);
    if (!partner) return name + " does not answer. Start or replace it first";
    return partner->running < this_release()
               ? fmt::format("{} still runs {}. Upgrade it first", name,
                             to_string(partner->running))
               : fmt::format("{} runs {}, and this one still runs {}. Upgrade this one first", name,
                             to_string(partner->running), to_string(this_release()));
  }
  return now.condition == Condition::kServing ? "" : "the server has yet to catch up";
}

std::string Service::reason_to_wait() const {
  const Status now = status();
  if (now.counters.of_other_versions > 0)
    return "the keeper is waiting for a server that runs another release. Upgrade all three";
  if (now.lacks_proof) {
    return fmt::format(
        "the keeper is waiting, because the three servers cannot prove that they hold every "
        "event that they confirmed. Too many of their folders are empty, old or copies. If a "
        "server's own folder still exists, put it back. "
        "Otherwise restore the server with the latest folder, after which every call must be "
        "reopened. If that is this one, stop it, and before you start it again, run: lanternhall "
        "rendezvous --restore --listen '{}' --state-dir {}",
        to_string(threads_.address()), shell_word(folder_.path()));
  }
  return fmt::format(
      "the keeper is waiting to catch up with the other two servers. All three need the same key "
      "file and the same --servers, and must reach each other by UDP. If one is gone for good, "
      "replace it{}",
      has_moved_ ? ". After a move, this server's name must lead here at both of the others. If it "
                   "moved while one of them was down, the wait can last 11 minutes"
                 : "");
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
  if (finalises_itself_ && now.counters.records == 0 && obstacle_to_finalising(now).empty())
    wanted = this_release();
  if (wanted > finalised() && wanted <= this_release()) finalise_soon(wanted);
}

}  // namespace lanternhall::keeper
