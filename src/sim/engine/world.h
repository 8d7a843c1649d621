#pragma once

#include "sim/engine/datagram_pool.h"
#include "sim/engine/event_queue.h"
#include "sim/engine/tap.h"

namespace lanternhall::sim {

struct Happening {
  enum class Kind : uint8_t {
    kArrival,   // a datagram reaches the receiver's link
    kDelivery,  // it has come through that link's queue
    kTimer,
    kWriteDone,
    kServerTimer,
  };

  Kind kind = Kind::kTimer;
  Seat seat = 0;
  Datagram* datagram = nullptr;
};

// What the machines of one call share: the true time, the network and all that is yet to happen.
struct World {
  explicit World(const scenario::CallPlan& plan) : network(plan) {}

  void send(scenario::Station sender, const Address& to, ByteView bytes, Cargo cargo) {
    ++datagrams_sent;
    scenario::Passage passage = network.depart(sender, to, bytes.size(), now);
    if (tap) tap->on_send(now, passage, bytes, cargo);
    for (const Time arrival : passage.arrivals) {
      queue.push(arrival, {.kind = Happening::Kind::kArrival,
                           .datagram = pool.copy(passage.route, bytes, cargo)});
    }
  }

  Time now;
  Tap* tap = nullptr;
  uint64_t datagrams_sent = 0;
  scenario::Network network;
  DatagramPool pool;
  EventQueue<Happening> queue;
};

}  // namespace lanternhall::sim
