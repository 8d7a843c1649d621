#pragma once

#include <optional>
#include <span>

#include "core/base/wire.h"
#include "core/flow/stamp.h"
#include "core/flow/statement.h"

namespace lanternhall::flow {

// The totals in one direction, since the link was made.
struct DatagramTotals {
  uint32_t arrived = 0;
  int64_t lost = 0;
};

// A receiver's account of all that a contact has sent it. Counts are totals that wrap, so a lost
// feedback report costs only time.
struct Feedback {
  static constexpr size_t kBytesUnit = 64;
  static constexpr Duration kQueueUnit = 4ms;
  static constexpr uint8_t kUnknown = UINT8_MAX;

  Stamp echo = 0;  // the newest stamp, plus the time since it came
  uint16_t arrived = 0;
  uint16_t lost = 0;  // falls again when a straggler comes
  uint16_t bytes = 0;
  uint8_t queue = kUnknown;   // standing on the way here
  uint8_t downlink = 0;       // the part of that queue which the receiver sees from every sender
  uint16_t largest : 14 = 0;  // the largest IP packet of the last half second
  uint16_t surge : 1 = 0;     // the queue is new, and others' datagrams do not wait in it
  uint16_t crowded : 1 = 0;   // the receiver sees a queue both ways to all its contacts
  uint8_t rate = UINT8_MAX;   // this and the next two are the receiver's Statement
  uint8_t pace = UINT8_MAX;
  uint16_t to_drain = 0;

  void state(const Statement& statement) {
    rate = stated_step(statement.kbps);
    pace = stated_step(statement.pace_kbps);
    to_drain = static_cast<uint16_t>(statement.queue / kQueueUnit);
  }
  Statement statement() const {
    return {stated_kbps(rate), stated_kbps(pace), to_drain * kQueueUnit};
  }

  static uint8_t units(Duration queue) {
    return static_cast<uint8_t>(std::clamp<int64_t>(queue / kQueueUnit, 0, kUnknown - 1));
  }
};

// The end of every sealed datagram. The stamp's lowest bit says whether a feedback report precedes
// it.
struct Trailer {
  static constexpr size_t kLeastBytes = sizeof(Stamp);
  static constexpr size_t kMostBytes = kLeastBytes + sizeof(Feedback);

  std::optional<Feedback> feedback;
  Stamp sent = 0;

  void write(Writer& out) const {
    if (feedback) out.fixed(*feedback);
    out.fixed(static_cast<Stamp>((sent & ~1U) | (feedback ? 1U : 0U)));
  }

  // Shortens `text` by the trailer. Nothing if it is too short to have one.
  static std::optional<Trailer> take_from(std::span<uint8_t>& text) {
    if (text.size() < kLeastBytes) return std::nullopt;
    Trailer trailer{.sent = Reader(text.last(kLeastBytes)).fixed<Stamp>()};
    const size_t size = (trailer.sent & 1U) != 0 ? kMostBytes : kLeastBytes;
    if (text.size() < size) return std::nullopt;
    if (size == kMostBytes) trailer.feedback = Reader(text.last(size)).fixed<Feedback>();
    text = text.first(text.size() - size);
    return trailer;
  }
};

}  // namespace lanternhall::flow
