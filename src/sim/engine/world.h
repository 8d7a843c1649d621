#pragma once

#include <map>

#include "core/base/codec.h"
#include "sim/engine/datagram_pool.h"
#include "sim/engine/envelope.h"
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
    launch(network.depart(sender, to, bytes.size(), now), bytes, cargo);
  }

  // On a browser's connection.
  void send(scenario::Station sender, scenario::Station receiver, scenario::Way way,
            const Envelope& envelope, ByteView body = {}, Cargo cargo = Cargo::kControl) {
    if (way == scenario::Way::kThroughTurn && !has_server) return;
    std::array<uint8_t, kMaxDatagramBytes> storage;
    Writer out(storage);
    Encoder{out}(envelope);
    out.raw(body);
    launch(network.depart(sender, receiver, way, out.size(), now), out.written(), cargo);
  }

  void launch(scenario::Passage passage, ByteView bytes, Cargo cargo) {
    ++datagrams_sent;
    if (tap) tap->on_send(now, passage, bytes, cargo);
    for (const Time arrival : passage.arrivals) {
      queue.push(arrival, {.kind = Happening::Kind::kArrival,
                           .datagram = pool.copy(passage.route, bytes, cargo)});
    }
  }

  Time now;
  Tap* tap = nullptr;
  uint64_t datagrams_sent = 0;
  bool has_server = true;        // that is up
  std::map<BootId, Seat> seats;  // of the runs in a call with pages
  scenario::Network network;
  DatagramPool pool;
  EventQueue<Happening> queue;
};

}  // namespace lanternhall::sim
