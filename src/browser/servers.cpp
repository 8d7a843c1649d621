#include "browser/servers.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>
#include <utility>

namespace lanternhall::browser {
namespace {

// Of a URL such as turn:a.example:3478?transport=tcp, or turns:[2001:db8::1].
std::string host_of_turn(std::string_view url) {
  const std::string_view rest = url.substr(url.find(':') + 1);
  return std::string(
      rest.substr(0, rest.starts_with('[') ? rest.find(']') : rest.find_first_of(":?")));
}

}  // namespace
namespace {

// Longer than the pauses of an anchor or a deputy, so that theirs stay open.
constexpr Duration kKeepUnusedFor = 40s;
// A ticket is first repeated after 250 ms, and then at least every 2 s.
constexpr Duration kAnsweredWithin = 200ms;
constexpr Duration kRepeatedWithin = 3s;
constexpr size_t kMostMembers = 1024;  // since anyone can send a signal
// An open socket is given a new password sooner, without asking.
constexpr Duration kFetchTurnAfter = (gateway::kRenewTurnEvery + gateway::kTurnPasswordLasts) / 2;

}  // namespace

// A join needs all the servers, so their sockets open during the preview.
Servers::Servers(WebSocket& socket, std::string host_name, const Secret& token, uint64_t seed,
                 Time now)
    : socket_(socket), host_name_(std::move(host_name)), token_(token), seed_(seed) {
  clients_.emplace_back(socket, 0, "", token, seed);
  in_use_until_.fill(now + kKeepUnusedFor);
}

bool Servers::turn_to(Time now, const Group& group) {
  if (names() == group.names()) return false;
  for (GatewayClient& client : clients_) client.set_need(now, GatewayClient::Need::kNone);
  clients_.clear();
  listed_.clear();
  turns_.clear();
  ice_servers_ = {};
  for (size_t server = 0; server < group.servers.size(); ++server) {
    listed_.push_back({to_string(group.servers[server]), server});
    clients_.emplace_back(socket_, server, group.urls[server], token_, seed_ + server);
  }
  in_use_until_.fill(now + kKeepUnusedFor);
  review(now);
  return true;
}

bool Servers::is_named_by(const Invite& invite) const {
  const Result<std::vector<HostPort>> own = read_host_ports(names());
  return own && have_one_in_common(*own, invite.rendezvous);
}

void Servers::set_call(Time now, uint64_t call) {
  call_ = call;
  review(now);
}

void Servers::set_in_trouble(Time now, bool is_in_trouble) {
  if (std::exchange(is_in_trouble_, is_in_trouble) != is_in_trouble) review(now);
}

// Every order is equally likely, so a dead server's calls are shared between the other two.
std::vector<size_t> Servers::standby_order() const {
  std::vector<size_t> order(clients_.size());
  std::iota(order.begin(), order.end(), 0);
  if (!call_ || listed_.size() != order.size()) return order;
  Random draws(*call_);
  for (size_t left = order.size(); left > 1; --left)
    std::swap(order[left - 1], order[draws.below(left)]);
  for (size_t& place : order) place = listed_[place].server;
  return order;
}

bool Servers::has_quorum() const {
  return 2 * std::ranges::count_if(clients_, &GatewayClient::is_failing) < std::ssize(clients_);
}

void Servers::review(Time now) {
  using enum GatewayClient::Need;
  review_at_ = kNever;
  // A server that fails is still tried, so that the call's members gather there when it is back.
  bool stands_by = true;
  for (const size_t server : standby_order()) {
    GatewayClient& client = clients_[server];
    const Time renew_at = turns_.contains(server) ? turns_[server].renew_at : kNever;
    GatewayClient::Need need = kNone;
    if (now < in_use_until_.at(server)) {
      need = is_in_trouble_ || !has_quorum() ? kUrgent : kRoutine;
    } else if (stands_by) {
      need = is_in_trouble_ ? kUrgent : kStandby;
    } else if (now >= renew_at) {
      need = kStandby;
    }
    stands_by &= client.is_failing();
    client.set_need(now, need);
    for (const Time change : {in_use_until_.at(server), renew_at}) {
      if (change > now) review_at_ = std::min(review_at_, change);
    }
  }
}

bool Servers::is_missed(size_t server) const {
  const GatewayClient& client = clients_.at(server);
  return client.is_failing() && client.need() == GatewayClient::Need::kUrgent;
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
  in_use_until_.at(server) = now + kKeepUnusedFor;
  review(now);
  if (!clients_[server].is_up()) on_timer(now);
  clients_[server].send(now, gateway::Datagram{datagram});
  return true;
}

bool Servers::is_overdue(Time now, const Address& receiver) {
  std::erase_if(unanswered_,
                [now](const auto& one) { return now - one.second.last > kRepeatedWithin; });
  Unanswered& signals = unanswered_.try_emplace(receiver, Unanswered{now}).first->second;
  signals.last = now;
  return now - signals.first >= kAnsweredWithin;
}

// One that came another way shows that its sender may not be at the usual server.
void Servers::note_signal(Time now, size_t server, const Address& sender) {
  if (server == standby_order().front()) {
    unanswered_.erase(sender);
  } else if (unanswered_.size() < kMostMembers) {
    unanswered_[sender] = {now - kAnsweredWithin, now};
  }
}

void Servers::send(Time now, const gateway::Signal& signal) {
  GatewayClient& usual = clients_[standby_order().front()];
  if (gateway::is_page(signal.other) && !is_overdue(now, signal.other) && usual.is_up() &&
      std::ranges::none_of(clients_, &GatewayClient::is_failing))
    return usual.send(now, signal);
  for (GatewayClient& client : clients_) client.send(now, signal);
}

void Servers::reconnect(Time now) {
  for (GatewayClient& client : clients_) client.reconnect(now);
}

void Servers::on_closed(Time now, size_t server) {
  clients_.at(server).on_closed(now);
  review(now);
}

std::optional<gateway::Message> Servers::on_message(Time now, size_t server, ByteView bytes) {
  const std::optional<gateway::Message> message = clients_.at(server).on_message(now, bytes);
  if (const auto* signal = message ? std::get_if<gateway::Signal>(&*message) : nullptr)
    note_signal(now, server, signal->other);
  const auto* welcome = message ? std::get_if<gateway::Welcome>(&*message) : nullptr;
  if (welcome != nullptr && welcome->version == gateway::kVersion) {
    if (listed_.empty() || welcome->servers.size() > size()) meet_others(*welcome);
    wants_token_ = welcome->wants_token;
    take_ice_servers(now, server, *welcome);
    review(now);
    on_timer(now);
  }
  return message;
}

void Servers::on_timer(Time now) {
  if (now < deadline()) return;
  review(now);
  for (GatewayClient& client : clients_) client.on_timer(now);
  review(now);
}

Time Servers::deadline() const {
  return std::min(review_at_,
                  std::ranges::min_element(clients_, {}, &GatewayClient::deadline)->deadline());
}

void Servers::meet_others(const gateway::Welcome& welcome) {
  has_grown_ = !listed_.empty();
  listed_.clear();
  if (welcome.servers.empty())
    listed_.push_back({host_name_ + ':' + std::to_string(welcome.udp_port)});
  for (const gateway::Server& server : welcome.servers) {
    const size_t number = listed_.size() == welcome.place ? 0 : clients_.size();
    listed_.push_back({std::string(server.address), number});
    if (number > 0) clients_.emplace_back(socket_, number, server.url, token_, seed_ + number);
    // The page's name may lead to another of them next time.
    if (number == 0) clients_[0].set_url(server.url);
  }
}

void Servers::take_ice_servers(Time now, size_t server, const gateway::Welcome& welcome) {
  using nlohmann::json;
  const auto text_of = [](const json& value) {
    return value.dump(-1, ' ', true, json::error_handler_t::replace);
  };
  json stun;
  for (const Listed& one : listed_) stun["urls"].push_back("stun:" + one.name);
  ice_servers_.stun = text_of(json::array({stun}));
  turns_.erase(server);
  if (!welcome.turn) return;
  const auto& [urls, user, password, inner, outer] = *welcome.turn;
  const Turn offered{{urls.begin(), urls.end()},
                     std::string(user),
                     std::string(password),
                     {std::string(inner), std::string(outer)},
                     now + kFetchTurnAfter};
  std::erase_if(turns_, [&](const auto& known) { return known.second.urls == offered.urls; });
  turns_[server] = offered;
  json all = json::array({stun});
  std::map<std::string, json> by_host;
  ice_servers_.relays.clear();
  for (const auto& [from, turn] : turns_) {
    all.push_back({{"urls", turn.urls}, {"username", turn.user}, {"credential", turn.password}});
    ice_servers_.relays.push_back(turn.mapping);
    for (const std::string& url : turn.urls) {
      json& one = by_host[host_of_turn(url)];
      one["urls"].push_back(url);
      one.update({{"username", turn.user}, {"credential", turn.password}});
    }
  }
  ice_servers_.with_one_turn.clear();
  for (const auto& [host, one] : by_host)
    ice_servers_.with_one_turn.push_back(text_of(json::array({stun, one})));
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
