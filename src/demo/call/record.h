#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "demo/call/reception.h"

namespace lanternhall::demo {

struct Edge {
  std::string parent;  // empty for the host
  Generation generation;
};

struct Answer {
  bool acked = false;
  uint64_t index = 0;
  std::string why;
};

// All that one member's application has been told and handed. The demo knows nothing else.
struct Record {
  // Takes a line of the peer's output.
  void add(const nlohmann::json& event, Time now);

  Edge edge() const { return edges.empty() ? Edge{} : edges.back(); }
  bool hosts() const { return alive && !edges.empty() && edges.back().parent.empty(); }

  std::string name;
  bool alive = true;
  std::string state = "joining";
  Time disconnected_at = kNever;  // the start of its latest disconnection
  Term term = 0;
  std::vector<Edge> edges;
  std::vector<nlohmann::json> applied;
  std::vector<std::string> chats;  // that it sent; each text is also its request's id
  std::map<std::string, Answer> answers;
  nlohmann::json stats = nlohmann::json::object();
  Reception reception;
};

using Records = std::vector<const Record*>;

// Null if nobody of that name is alive.
const Record* find_alive(const Records& records, std::string_view name);
// The living member that hosts the newest term, or null.
const Record* find_host(const Records& records);
Records children_of(const Records& records, std::string_view parent);
// Whether `ancestor` is on the member's way up to the host.
bool is_below(const Records& records, const Record& member, std::string_view ancestor);

std::string to_string(const Generation& generation);

}  // namespace lanternhall::demo
