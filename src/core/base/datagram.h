#pragma once

#include "core/base/address.h"
#include "core/base/wire.h"

namespace lanternhall {

inline constexpr uint8_t kWireVersion = 7;

// The first byte of every datagram. Its upper half is the version of everything that follows. The
// rendezvous's own has only been added to, so peers of any version meet there and can say that they
// differ.
enum class DatagramKind : uint8_t {
  kSealed = kWireVersion << 4,
  kHello,  // a note under the invite, then a sealed datagram
  kPortTry,
  kRendezvousRequest = 0x12,
  kRendezvousReply,
  kIntroduction,
  kRendezvousFull,  // a reply that a peer which does not know it takes for no answer
  kLetter,
  kDelivery,
  kSignal,  // this and the next two are in core/gateway/protocol.h
  kPageAsk,
  kPageAnswer,
  kKeeper = 0x1f,  // its second byte has a version of its own
};

}  // namespace lanternhall
