#pragma once

#include "core/boundary/driver.h"
#include "scenario/network/network.h"

namespace lanternhall::swarm {

// Goes in front of each peer's datagram on the real network. The sender's machine applies its half
// of the link model and writes down the outcome, and the receiver's applies the rest.
struct Envelope {
  uint32_t mark = 0;        // of the run and the call, so that strays are dropped
  uint32_t arrival_us = 0;  // the low bits of when it reaches the receiver's link, or left a server
  uint32_t from_ip = 0;
  uint32_t to_ip = 0;
  uint16_t from_port = 0;
  uint16_t to_port = 0;
  scenario::Station sender = 0;
  scenario::Station receiver = 0;
  uint16_t machine = 0;  // of the peer that sent it, or that a server answers
  uint16_t thread = 0;
  uint16_t bytes = 0;  // of the datagram
  Cargo cargo = Cargo::kControl;
  uint8_t unused = 0;

  static uint32_t stamp(Time time) {
    return static_cast<uint32_t>(time.time_since_epoch().count());
  }
  scenario::Route route() const {
    return {sender, receiver, {from_ip, from_port}, {to_ip, to_port}};
  }
  // The instant nearest to `now` that has those bits.
  Time arrival(Time now) const {
    const auto now_us = static_cast<uint32_t>(now.time_since_epoch().count());
    return now + Duration{static_cast<int32_t>(arrival_us - now_us)};
  }
};

}  // namespace lanternhall::swarm
