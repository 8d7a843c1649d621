#include "console/partner_names.h"

namespace lanternhall {
namespace {

using keeper::kMaxServers;

constexpr Duration kReviewEvery = 500ms;

// Those that may be this server.
std::vector<size_t> own_places(const Located& located, const Address& bound) {
  const std::vector<Address> own = is_wildcard(bound) ? local_addresses(bound) : std::vector{bound};
  const auto is_own = [&](const Address& server) {
    return std::ranges::find(own, server) != own.end() ||
           (is_wildcard(bound) && is_loopback(server) && server.port == bound.port);
  };
  std::vector<size_t> places;
  for (size_t place = 0; place < kMaxServers; ++place) {
    if (std::ranges::any_of(located.addresses[place], is_own)) places.push_back(place);
  }
  return places;
}

std::runtime_error not_three() {
  return std::runtime_error("--servers needs three different addresses, this server's among them");
}

}  // namespace

PartnerNames::PartnerNames(EventLoop& loop, std::string_view list, size_t position,
                           const Address& bound)
    : loop_(loop), watch_(loop, bound, std::bind_front(&PartnerNames::on_moved, this)) {
  std::vector<HostPort> names;
  for (const HostPort& name : parse_host_ports(list)) {
    if (std::ranges::count(names, name) == 0) names.push_back(name);
  }
  if (names.size() != kMaxServers) throw not_three();
  Located located = locate_rendezvous(names, bound);
  failures_ = located.failures;
  // That did not wait for a slow name, which may be this server's own.
  for (size_t place = 0; place < kMaxServers && position == 0; ++place) {
    if (located.addresses[place].empty() && own_places(located, bound).empty())
      located.addresses[place] = locate_rendezvous({&names[place], 1}, bound).addresses[0];
  }
  addresses_ = places_for(names, located);
  watch_.watch(names, addresses_);
  addresses_.resize(kMaxServers);
  for (const Address& address : addresses_) {
    if (is_known(address) && std::ranges::count(addresses_, address) > 1) throw not_three();
  }
  const std::vector<size_t> own =
      position > 0 ? std::vector{position - 1} : own_places(located, bound);
  if (own.empty() && !failures_.empty()) throw std::runtime_error(failures_.front());
  if (own.size() != 1) {
    throw std::runtime_error(
        "cannot tell which of --servers this is, from its address. Say so with --position");
  }
  place_ = own.front();
}

void PartnerNames::keep_informed(keeper::Service& service) {
  service_ = &service;
  review();
}

void PartnerNames::on_moved(size_t place, const Address& address) {
  if (place < kMaxServers) service_->move_server(place, addresses_[place] = address);
}

void PartnerNames::review() {
  const std::bitset<kMaxServers> heard = service_->status().heard;
  for (size_t place = 0; place < kMaxServers; ++place) {
    const Address& address = addresses_[place];
    if (is_known(address) && (heard[place] || place == place_)) {
      watch_.on_received(address);
    } else {
      watch_.on_sent(address);
    }
  }
  // A server may move while its old machine cannot be stopped.
  watch_.refresh();
  timer_.set(loop_.now() + kReviewEvery);
}

}  // namespace lanternhall
