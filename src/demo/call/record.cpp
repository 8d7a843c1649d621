#include "demo/call/record.h"

#include <fmt/format.h>

namespace lanternhall::demo {

void Record::add(const nlohmann::json& event, Time now) {
  const std::string kind = event.at("event");
  if (kind == "state") {
    state = event.at("state");
    if (state == "disconnected") disconnected_at = now;
  } else if (kind == "host") {
    term = event.at("term");
  } else if (kind == "parent") {
    const nlohmann::json& generation = event.at("generation");
    edges.push_back({event.at("name").is_null() ? "" : event.at("name").get<std::string>(),
                     {generation.at(0), generation.at(1)}});
  } else if (kind == "applied") {
    applied.push_back(event);
  } else if ((kind == "acked" || kind == "refused") && event.contains("request")) {
    answers[event.at("request")] = {kind == "acked", event.value("index", uint64_t{0}),
                                    event.value("why", "")};
  } else if (kind == "stats") {
    stats = event;
  }
}

const Record* find_alive(const Records& records, std::string_view name) {
  const auto found = std::ranges::find(records, name, &Record::name);
  return found != records.end() && (*found)->alive ? *found : nullptr;
}

const Record* find_host(const Records& records) {
  const Record* host = nullptr;
  for (const Record* record : records) {
    if (record->hosts() && (host == nullptr || record->term > host->term)) host = record;
  }
  return host;
}

Records children_of(const Records& records, std::string_view parent) {
  Records children;
  std::ranges::copy_if(records, std::back_inserter(children), [&](const Record* record) {
    return record->alive && record->edge().parent == parent;
  });
  return children;
}

bool is_below(const Records& records, const Record& member, std::string_view ancestor) {
  const Record* at = &member;
  for (size_t hops = 0; at != nullptr && hops < records.size(); ++hops) {
    if (at->edge().parent == ancestor) return true;
    at = find_alive(records, at->edge().parent);
  }
  return false;
}

std::string to_string(const Generation& generation) {
  return fmt::format("{}.{}", generation.incarnation, generation.counter);
}

}  // namespace lanternhall::demo
