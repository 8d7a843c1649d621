#pragma once

#include <functional>
#include <future>
#include <span>
#include <vector>

#include "runtime/net/addresses.h"
#include "runtime/os/event_loop.h"
#include "runtime/session/address_choice.h"

namespace lanternhall {

struct Located {
  // For each server, best first. None if its name has not resolved.
  std::vector<std::vector<Address>> addresses;
  std::vector<std::string> failures;
};

// Where a socket bound to `bound` reaches each rendezvous. It waits for the name service only until
// one is known, and a moment more.
Located locate_rendezvous(std::span<const HostPort> servers, const Address& bound);

// As PeerConfig::rendezvous: the best address of each server, and then the spare ones of each name.
std::vector<Address> places_for(std::span<const HostPort> servers, const Located& located);

// Follows each rendezvous's name as it moves, and notices one that does not answer. The call goes
// on without it, so nothing else would tell whoever mistyped its address that nobody can join.
class RendezvousWatch {
 public:
  using Lookup = std::future<std::vector<Address>>;
  using OnMoved = std::function<void(size_t place, const Address& address)>;

  RendezvousWatch(EventLoop& loop, const Address& bound, OnMoved on_moved);

  // `places` are from places_for().
  void watch(std::span<const HostPort> servers, std::vector<Address> places);
  std::span<const Address> places() const { return places_; }
  // True once for each silence, when it has grown too long for loss to explain.
  bool on_sent(const Address& to);
  void on_received(const Address& from);
  // Looks up each name whose last answer is old, though its server still answers.
  void refresh();
  // It has been asked in this run, and has never answered.
  bool is_gone(const HostPort& server) const;

 private:
  struct Server {
    HostPort name;
    AddressChoice choice;
    Time looked_up;
    size_t first_spare = 0;  // among the places
    Silence silence;         // at whichever address
    bool is_silent = false;
    bool was_asked = false;
    bool has_answered = false;
    Lookup lookup;
  };

  void move(size_t place, const Address& address);
  void take_lookup(size_t index);
  void look_up(Server& server);
  void collect();

  EventLoop& loop_;
  Address bound_;
  OnMoved on_moved_;
  std::vector<Server> servers_;
  std::vector<Address> places_;
  Timer collector_;
};

}  // namespace lanternhall
