#include "room/quality_log.h"

#include <cmath>

#include "room/wording.h"

namespace lanternhall::room {
namespace {

using nlohmann::json;
using Type = CallEvent::Type;

constexpr size_t kTroublesShown = 10;
// Trouble that comes back this soon is the same trouble.
constexpr Duration kLull = 15s;

template <class Item>
void add_bounded(std::deque<Item>& items, size_t most, Item item) {
  if (items.size() == most) items.pop_front();
  items.push_back(std::move(item));
}

double figure(const CallStats& stats, std::string_view name) {
  const auto found = stats.figures.find(name);
  return found == stats.figures.end() ? 0 : found->second;
}

double to_tenths(double value) { return std::round(10 * value) / 10; }

}  // namespace

void QualityLog::on_event(Time now, const CallEvent& event) {
  const auto note = [&](const char* what, const std::string& value) {
    add_bounded(changes_, kMostChanges, {now, json{{what, value}}});
  };
  if (event.type == Type::kHost) note("host", event.name);
  if (event.type == Type::kParent) note("parent", event.name);
  if (event.type == Type::kRoot) note("root", symptoms_.root = event.name);
  if (event.type == Type::kState) {
    // The call's own reason may name a file or an address.
    symptoms_.cut_off = spares_sound_and_picture(event.cause) ? "" : plain_sentence(event, kCutOff);
    note("state", word_for(event.state));
  }
}

void QualityLog::read(Time now, const CallStats& stats) {
  if (readings_ == 0 && stats.state != CallState::kConnected) return;
  symptoms_.window.add(stats);
  add_bounded(frozen_totals_, PathWindow::kReadings + 1, figure(stats, "totalFreezesDuration"));
  symptoms_.parent = stats.parent;
  symptoms_.members = stats.members;
  symptoms_.paths = symptoms_.window.recent();
  symptoms_.stopped = stats.stopped_video;
  symptoms_.frozen_s = frozen_totals_.back() - frozen_totals_.front();
  verdict_ = diagnose(symptoms_);
  if (!is_fine()) note_trouble(now);
  latest_ = sample_of(stats);
  if (++readings_ % PathWindow::kReadings == 0) add_bounded(samples_, kMostSamples, {now, latest_});
}

void QualityLog::note_trouble(Time now) {
  for (Trouble& trouble : troubles_) {
    if (now - trouble.until > kLull || trouble.verdict != verdict_) continue;
    trouble.until = now;
    return;
  }
  add_bounded(troubles_, kMostTroubles, {verdict_, now, now});
}

json QualityLog::sample_of(const CallStats& stats) const {
  // The root has no one path, so all of them stand for it.
  RecentPath used{.direct = true};
  for (const auto& [name, path] : symptoms_.paths) {
    if (stats.parent.empty() || name == symptoms_.root) used.out += path.out;
    if (!stats.parent.empty() && name != stats.parent) continue;
    used.in += path.in;
    used.round_trip_ms = std::max(used.round_trip_ms, path.round_trip_ms);
    if (name == stats.parent) used.direct = path.direct;
  }
  const auto whole = [&](std::string_view name, double unit = 1) {
    return std::llround(figure(stats, name) / unit);
  };
  return {{"root", symptoms_.root},
          {"parent", stats.parent},
          {"hops", whole("depth")},
          {"direct", used.direct},
          {"children", stats.children.size()},
          {"round_trip_ms", used.round_trip_ms},
          {"loss_in_percent", to_tenths(100 * used.in.loss())},
          {"loss_out_percent", to_tenths(100 * used.out.loss())},
          {"upload_kbps", whole("availableOutgoingBitrate", 1000)},
          {"freezes", whole("freezeCount")},
          {"frozen_s", to_tenths(figure(stats, "totalFreezesDuration"))}};
}

json QualityLog::troubles(const WallClock& clock, size_t most) const {
  json list = json::array();
  for (auto one = troubles_.rbegin(); one != troubles_.rend() && list.size() < most; ++one) {
    list.push_back({{"time", clock.local(clock.unix_ms(one->from))},
                    {"seconds", (one->until - one->from) / 1s + 1},
                    {"link", one->verdict.link},
                    {"of", one->verdict.of},
                    {"verdict", one->verdict.sentence}});
  }
  return list;
}

json QualityLog::summary(const WallClock& clock) const {
  return {{"verdict", verdict_.sentence},
          {"link", verdict_.link},
          {"of", verdict_.of},
          {"now", latest_},
          {"troubles", troubles(clock, kTroublesShown)}};
}

json QualityLog::record(const WallClock& clock) const {
  const auto dated = [&](const Dated& items) {
    json list = json::array();
    for (const auto& [time, item] : items)
      list.emplace_back(item)["time"] = clock.local(clock.unix_ms(time));
    return list;
  };
  json all = summary(clock);
  all.update({{"name", symptoms_.self},
              {"time_zone", clock.zone()},
              {"troubles", troubles(clock, kMostTroubles)},
              {"changes", dated(changes_)},
              {"samples", dated(samples_)}});
  return all;
}

}  // namespace lanternhall::room
