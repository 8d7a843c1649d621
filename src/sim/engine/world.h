#pragma once

#include <map>

#include "core/base/codec.h"
#include "sim/engine/datagram_pool.h"
#include "sim/engine/envelope.h"
#include "sim/engine/event_queue.h"
#include "sim/engine/processor.h"
#include "sim/engine/tap.h"

namespace lanternhall::sim {

struct Happening {
  enum class Kind : uint8_t {
    kDeparture,  // a browser has got round to sending a datagram
    kArrival,    // a datagram reaches the receiver's link
    kDelivery,   // it has come through that link's queue
    kHandling,   // and a browser has got round to reading it
    kTimer,
    kWriteDone,
    kServerTimer,
  };

  Kind kind = Kind::kTimer;
  NodeId node = 0;
  Datagram* datagram = nullptr;
};

// A member's computer, as the network sees it.
struct Device {
  Processor processor;
  uint64_t bytes = 0;  // sent and received, with IP and UDP headers
};

// What the machines of one call share: the true time, the network and all that is yet to happen.
struct World {
  explicit World(const scenario::CallPlan& plan) : network(plan) {}

  void send(scenario::Station sender, const Address& to, ByteView bytes, Cargo cargo) {
    launch(network.depart(sender, to, bytes.size(), now), bytes, cargo);
  }

  // On a browser's connection.
  void send(scenario::Station sender, scenario::Station receiver, scenario::Way way,
            const Envelope& envelope, ByteView body = {}, Cargo cargo = Cargo::kControl,
            uint8_t turn = 0) {
    if (way == scenario::Way::kThroughTurn && !has_server) return;
    std::array<uint8_t, kMaxDatagramBytes> storage;
    Writer out(storage);
    Encoder{out}(envelope);
    out.raw(body);
    Duration wait{};
    if (!scenario::is_rendezvous(sender)) {
      Device& device = devices[sender];
      if (device.processor.backlog(now) > Processor::kLongestBacklog) return;
      wait = device.processor.take(now);
      device.bytes += out.size() + scenario::kIpAndUdpHeaderBytes;
    }
    if (way == scenario::Way::kThroughTurn) turn_bytes += out.size();
    const scenario::Route route{.sender = sender, .receiver = receiver, .way = way, .turn = turn};
    if (wait == Duration{}) return depart(route, out.written(), cargo);
    queue.push(now + wait, {.kind = Happening::Kind::kDeparture,
                            .datagram = pool.copy(route, out.written(), cargo)});
  }

  void depart(const scenario::Route& route, ByteView bytes, Cargo cargo) {
    launch(network.depart(route.sender, route.receiver, route.way, bytes.size(), now, route.turn),
           bytes, cargo);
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
  uint64_t turn_bytes = 0;
  std::vector<Device> devices;     // by node
  bool has_server = true;          // that is up
  std::map<BootId, NodeId> nodes;  // of the runs in a call with pages
  scenario::Network network;
  DatagramPool pool;
  EventQueue<Happening> queue;
};

}  // namespace lanternhall::sim
