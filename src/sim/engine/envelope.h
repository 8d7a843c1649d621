#pragma once

#include "core/base/address.h"
#include "core/base/ids.h"
#include "core/base/wire.h"
#include "scenario/plan.h"

namespace lanternhall::sim {

// One run of one member, as the model of browsers' connections names it.
struct Party {
  scenario::NodeId node = scenario::kNoNode;
  BootId boot{};

  // Made up, in the range that gateway::is_page() knows.
  Address address() const {
    Address made{.port = 1};
    Writer out(made.ip);
    out.fixed(std::array<uint8_t, 4>{0x20, 0x01, 0x00, 0x20});
    out.fixed(node);
    out.fixed(boot);
    return made;
  }
  static Party at(const Address& made_up) {
    Reader in(ByteView(made_up.ip).subspan(4));
    return {in.fixed<scenario::NodeId>(), in.fixed<BootId>()};
  }
};

// What stands before each message on a browser's connection. It is as long as RTP's header and
// SRTP's tag together, so the network charges what a real frame costs.
struct Envelope {
  static constexpr size_t kBytes = 28;

  enum class Kind : uint8_t {
    kFrame,    // a datagram of the links
    kCheck,    // one step of ICE and DTLS, or a later check of consent
    kChecked,  // its answer
    kClosed,
    kSocket,    // a datagram to or from a server, by the WebSocket
    kSignal,    // a ticket that a server passes on
    kAllocate,  // to a TURN server, which answers with the same
  };

  Kind kind = Kind::kFrame;
  Party from;
  Party to;
  uint32_t connection = 0;  // the receiver's number for it
  uint8_t step = 0;
  uint16_t unused = 0;

  static void fields(auto& self, auto& codec) {
    codec.fixed(self.kind, self.from.node, self.from.boot, self.to.node, self.to.boot,
                self.connection, self.step, self.unused);
  }
};

}  // namespace lanternhall::sim
