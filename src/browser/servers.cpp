#include "browser/servers.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace lanternhall::browser {

Servers::Servers(WebSocket& socket, std::string host_name, const Secret& token, uint64_t seed)
    : socket_(socket), host_name_(std::move(host_name)), token_(token), seed_(seed) {
  clients_.emplace_back(socket, 0, "", token, seed);
}

std::string Servers::names() const {
  std::string list;
  for (const Listed& one : listed_) list += (list.empty() ? "" : ",") + one.name;
  return list;
}

std::vector<Address> Servers::addresses_for(const Invite& invite) const {
  std::vector<Listed> ordered = listed_;
  std::ranges::stable_sort(ordered, {}, [&](const Listed& one) {
    return std::ranges::find(invite.rendezvous, one.name,
                             [](const HostPort& named) { return to_string(named); });
  });
  std::vector<Address> addresses;
  addresses.reserve(ordered.size());
  for (const Listed& one : ordered) addresses.push_back(address_of(one.server));
  return addresses;
}

bool Servers::send(Time now, const Address& to, ByteView datagram) {
  const size_t server = to.port - 1;
  if (server >= clients_.size() || to != address_of(server)) return false;
  clients_[server].send(now, gateway::Datagram{datagram});
  return true;
}

void Servers::send(const gateway::Signal& signal) {
  for (GatewayClient& client : clients_) client.send(signal);
}

void Servers::reconnect(Time now) {
  for (GatewayClient& client : clients_) client.reconnect(now);
}

std::optional<gateway::Message> Servers::on_message(Time now, size_t server, ByteView bytes) {
  const std::optional<gateway::Message> message = clients_.at(server).on_message(bytes);
  const auto* welcome = message ? std::get_if<gateway::Welcome>(&*message) : nullptr;
  if (welcome != nullptr && welcome->version == gateway::kVersion) {
    if (listed_.empty() || welcome->servers.size() > size()) meet_others(now, *welcome);
    take_ice_servers(server, *welcome);
  }
  return message;
}

void Servers::on_timer(Time now) {
  for (GatewayClient& client : clients_) client.on_timer(now);
}

Time Servers::deadline() const {
  return std::ranges::min_element(clients_, {}, &GatewayClient::deadline)->deadline();
}

void Servers::meet_others(Time now, const gateway::Welcome& welcome) {
  has_grown_ = !listed_.empty();
  listed_.clear();
  wants_token_ = welcome.wants_token;
  if (welcome.servers.empty())
    listed_.push_back({host_name_ + ':' + std::to_string(welcome.udp_port)});
  for (const gateway::Server& server : welcome.servers) {
    const size_t number = listed_.size() == welcome.place ? 0 : clients_.size();
    listed_.push_back({std::string(server.address), number});
    if (number > 0) clients_.emplace_back(socket_, number, server.url, token_, seed_ + number);
    // The page's name may lead to another of them next time.
    if (number == 0) clients_[0].set_url(server.url);
  }
  on_timer(now);
}

void Servers::take_ice_servers(size_t server, const gateway::Welcome& welcome) {
  using nlohmann::json;
  const auto text_of = [](const json& value) {
    return value.dump(-1, ' ', true, json::error_handler_t::replace);
  };
  json stun;
  for (const Listed& one : listed_) stun["urls"].push_back("stun:" + one.name);
  ice_servers_.stun = text_of(json::array({stun}));
  if (!welcome.turn) return;
  const auto& [urls, user, password, inner, outer] = *welcome.turn;
  const Turn offered{{urls.begin(), urls.end()},
                     std::string(user),
                     std::string(password),
                     {std::string(inner), std::string(outer)}};
  std::erase_if(turns_, [&](const auto& known) { return known.second.urls == offered.urls; });
  turns_[server] = offered;
  json all = json::array({stun});
  ice_servers_.relays.clear();
  for (const auto& [from, turn] : turns_) {
    all.push_back({{"urls", turn.urls}, {"username", turn.user}, {"credential", turn.password}});
    ice_servers_.relays.push_back(turn.mapping);
  }
  ice_servers_.with_turn = text_of(all);
  // TURN over UDP answers STUN too, and it takes two witnesses to show a symmetric NAT.
  constexpr std::string_view kScheme = "turn:";
  for (const std::string_view url : welcome.turn->urls) {
    if (stun["urls"].size() > 1 || !url.starts_with(kScheme) || url.ends_with("tcp")) continue;
    const std::string_view place = url.substr(0, url.find('?')).substr(kScheme.size());
    stun["urls"].push_back("stun:" + std::string(place));
    ice_servers_.stun = text_of(json::array({stun}));
  }
}

}  // namespace lanternhall::browser
