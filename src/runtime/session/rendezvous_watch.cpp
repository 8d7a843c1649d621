#include "runtime/session/rendezvous_watch.h"

#include <fmt/format.h>

#include <thread>

#include "core/base/datagram.h"

namespace lanternhall {
namespace {

constexpr uint64_t kTooManyUnanswered = 7;
constexpr Duration kTooLongUnanswered = 2s;
constexpr Duration kUsuallyAnsweredWithin = 150ms;
// A server that still answers may have been replaced all the same.
constexpr Duration kNameHoldsFor = 20s;
constexpr Duration kSilentNameHoldsFor = 2s;
constexpr size_t kSparesOfAName = 3;
constexpr Duration kCollectEvery = 50ms;
constexpr Duration kOtherNamesAwaitedFor = 250ms;

bool is_name(const HostPort& server) {
  return server.host.find(':') == std::string::npos &&
         server.host.find_first_not_of("0123456789.") != std::string::npos;
}

// Best first.
std::vector<Address> addresses_of(const HostPort& server, const Address& bound) {
  std::vector<Address> addresses = resolve(server);
  if (std::ranges::any_of(addresses, is_wildcard)) {
    throw std::runtime_error(fmt::format(
        "the rendezvous {} is not an address that others can reach", to_string(server)));
  }
  const bool dual_stack = is_wildcard(bound) && !is_v4(bound);
  if (!dual_stack) {
    std::erase_if(addresses, [&](const Address& each) { return is_v4(each) != is_v4(bound); });
  }
  if (addresses.empty()) {
    throw std::runtime_error(
        fmt::format("the rendezvous {} cannot be reached from {}: one is IPv4 and the other IPv6",
                    to_string(server), ip_to_string(bound)));
  }
  if (std::ranges::any_of(addresses, has_route)) std::erase_if(addresses, std::not_fn(has_route));
  std::ranges::sort(addresses, {},
                    [](const Address& each) { return std::pair(!is_v4(each), each); });
  return addresses;
}

// Another server may be behind any address. Many of one family do not crowd out the other.
std::vector<Address> spares_of(const HostPort& server, std::vector<Address> found,
                               const Address& in_use) {
  std::erase(found, in_use);
  const auto other = std::ranges::find(found, !is_v4(in_use), is_v4);
  if (other != found.end()) std::rotate(found.begin(), other, other + 1);
  found.resize(is_name(server) ? kSparesOfAName : 0);
  return found;
}

// The thread is not joined: a name service that hangs must hold up nothing.
RendezvousWatch::Lookup begin_lookup(const HostPort& server, const Address& bound) {
  std::packaged_task<std::vector<Address>()> task([=] { return addresses_of(server, bound); });
  RendezvousWatch::Lookup lookup = task.get_future();
  if (is_name(server)) {
    std::thread(std::move(task)).detach();
  } else {
    task();
  }
  return lookup;
}

bool is_over(const RendezvousWatch::Lookup& lookup) {
  return lookup.wait_for(0s) == std::future_status::ready;
}

}  // namespace

Located locate_rendezvous(std::span<const HostPort> servers, const Address& bound) {
  std::vector<RendezvousWatch::Lookup> lookups;
  for (const HostPort& server : servers) lookups.push_back(begin_lookup(server, bound));
  Located located;
  located.addresses.resize(servers.size());
  size_t awaited = lookups.size();
  for (Time until = kNever; awaited > 0 && boot_time() < until;) {
    for (size_t at = 0; at < lookups.size(); ++at) {
      if (!lookups[at].valid() || lookups[at].wait_for(1ms) != std::future_status::ready) continue;
      --awaited;
      try {
        located.addresses[at] = lookups[at].get();
        until = std::min(until, boot_time() + kOtherNamesAwaitedFor);
      } catch (const std::runtime_error& error) {
        located.failures.emplace_back(error.what());
      }
    }
  }
  return located;
}

std::vector<Address> places_for(std::span<const HostPort> servers, const Located& located) {
  std::vector<Address> places(servers.size());
  for (size_t at = 0; at < servers.size(); ++at) {
    const std::vector<Address>& found = located.addresses[at];
    if (!found.empty()) places[at] = found.front();
    std::ranges::copy(spares_of(servers[at], found, places[at]), std::back_inserter(places));
  }
  return places;
}

RendezvousWatch::RendezvousWatch(EventLoop& loop, const Address& bound, OnMoved on_moved)
    : loop_(loop),
      bound_(bound),
      on_moved_(std::move(on_moved)),
      collector_(loop, [this] { collect(); }) {}

void RendezvousWatch::watch(std::span<const HostPort> servers, std::vector<Address> places) {
  places_ = std::move(places);
  size_t spare = servers.size();
  for (const HostPort& server : servers) {
    servers_.push_back({server, AddressChoice(places_[servers_.size()]), loop_.now(), spare});
    if (is_name(server)) spare += kSparesOfAName;
  }
}

void RendezvousWatch::move(size_t place, const Address& address) {
  if (std::exchange(places_[place], address) != address) on_moved_(place, address);
}

// Only a peer that uses a server looks up its name, so most members never do.
bool RendezvousWatch::on_sent(const Address& to) {
  bool silent = false;
  for (Server& server : servers_) {
    if (server.choice.address().port != to.port || server.choice.address() != to) continue;
    const Time now = loop_.now();
    const bool missed = server.silence.has_lasted(now, 1, kUsuallyAnsweredWithin);
    if (now - server.looked_up >= (missed ? kSilentNameHoldsFor : kNameHoldsFor)) look_up(server);
    server.choice.on_sent(now);
    server.silence.on_sent(now);
    server.was_asked = true;
    if (is_known(to) && server.silence.has_lasted(now, kTooManyUnanswered, kTooLongUnanswered))
      silent |= !std::exchange(server.is_silent, true);
  }
  return silent;
}

void RendezvousWatch::on_received(const Address& from) {
  for (Server& server : servers_) {
    if (server.choice.address().port != from.port || server.choice.address() != from) continue;
    server.silence = {};
    server.is_silent = false;
    server.has_answered = true;
    server.choice.on_answered();
  }
}

void RendezvousWatch::refresh() {
  for (Server& server : servers_) {
    if (loop_.now() - server.looked_up >= kNameHoldsFor) look_up(server);
  }
}

bool RendezvousWatch::is_gone(const HostPort& server) const {
  const auto found = std::ranges::find(servers_, server, &Server::name);
  return found != servers_.end() && found->was_asked && !found->has_answered;
}

void RendezvousWatch::look_up(Server& server) {
  if (server.lookup.valid() || !is_name(server.name)) return;
  server.looked_up = loop_.now();
  try {
    server.lookup = begin_lookup(server.name, bound_);
  } catch (const std::system_error&) {  // no thread is to be had, so the next request tries again
    return;
  }
  collector_.set(loop_.now() + kCollectEvery);
}

void RendezvousWatch::take_lookup(size_t index) {
  Server& server = servers_[index];
  std::vector<Address> found;
  try {
    found = server.lookup.get();
  } catch (const std::runtime_error&) {
    return;
  }
  if (!is_known(server.choice.address())) server.silence = {};
  if (server.choice.review(loop_.now(), found)) move(index, server.choice.address());
  size_t place = server.first_spare;
  for (const Address& spare : spares_of(server.name, found, places_[index])) move(place++, spare);
}

void RendezvousWatch::collect() {
  for (size_t index = 0; index < servers_.size(); ++index) {
    Server& server = servers_[index];
    if (!server.lookup.valid()) continue;
    if (!is_over(server.lookup)) {
      collector_.set(loop_.now() + kCollectEvery);
    } else {
      take_lookup(index);
    }
  }
}

}  // namespace lanternhall
