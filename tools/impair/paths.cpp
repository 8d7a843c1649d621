#include "paths.h"

namespace impair {

Paths::Paths(uint64_t seed) : paths_(kHosts * kHosts), random_(seed) {}

void Paths::set_rules(const nlohmann::json& rules) {
  for (Path& path : paths_) path.conditions = {};
  for (const auto& rule : rules) {
    const Conditions added{1 - rule.at("loss").get<double>(), rule.at("delay_ms"),
                           rule.at("jitter_ms")};
    const std::vector<size_t> destinations = rule.at("destinations");
    for (const size_t source : rule.at("sources")) {
      for (const size_t destination : destinations) {
        Conditions& conditions = paths_.at(source * kHosts + destination).conditions;
        conditions.delivery *= added.delivery;
        conditions.delay_ms += added.delay_ms;
        conditions.jitter_ms += added.jitter_ms;
      }
    }
  }
}

void Paths::count(const Packet& packet) {
  constexpr uint32_t kIpAndUdpHeaderBytes = 28;
  Path& path = path_of(packet);
  ++path.packets;
  path.bytes += packet.bytes;
  if (packet.is_udp) udp_payload_bytes_ += packet.bytes - kIpAndUdpHeaderBytes;
}

std::optional<std::chrono::nanoseconds> Paths::carry(const Packet& packet) {
  const Path& path = path_of(packet);
  std::uniform_real_distribution<double> unit;
  if (unit(random_) >= path.conditions.delivery) return std::nullopt;
  const std::chrono::duration<double, std::milli> delay(path.conditions.delay_ms +
                                                        path.conditions.jitter_ms * unit(random_));
  return std::chrono::duration_cast<std::chrono::nanoseconds>(delay);
}

nlohmann::json Paths::flows() const {
  auto flows = nlohmann::json::array();
  for (size_t i = 0; i < paths_.size(); ++i) {
    if (paths_[i].packets == 0) continue;
    flows.push_back({{"source", i / kHosts},
                     {"destination", i % kHosts},
                     {"packets", paths_[i].packets},
                     {"size", paths_[i].bytes}});
  }
  return flows;
}

}  // namespace impair
