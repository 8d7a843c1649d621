#pragma once

#include "core/base/address.h"
#include "core/boundary/events.h"
#include "core/boundary/media_packet.h"
#include "core/boundary/storage.h"
#include "core/boundary/trace.h"

namespace lanternhall {

inline constexpr size_t kMaxDatagramBytes = 1760;

enum class Cargo : uint8_t { kControl, kMedia };

// Everything that a peer does to the world. Calls come from inside the peer's handlers, so they
// must not call the peer's non-const methods, and views are valid only until they return.
class Driver {
 public:
  virtual ~Driver() = default;

  // A spare socket is opened when an address first names it, and is named by what it receives.
  virtual void send(const Address& to, ByteView datagram, Cargo cargo) = 0;
  // A datagram that should open the NATs on its way, and end at the router so many hops out. A
  // network that has no routers between its NATs just sends it.
  virtual void send_near(const Address& to, ByteView datagram, uint8_t /*hops*/) {
    send(to, datagram, Cargo::kControl);
  }
  virtual void close_socket(uint16_t /*spare*/) {}
  // This many NAT mappings of port hunts may still exist. The driver must store that, and pass it
  // to the next run in PeerConfig.
  virtual void keep_mappings(uint32_t /*count*/) {}
  // The driver must pass these to the next run too, and store them before any later write.
  virtual void keep_applied_requests(const Bytes& /*requests*/) {}
  // Answered later by Peer::handle_write_done.
  virtual void write(DiskWrite write) = 0;
  // Answered later by Peer::handle_read_done, in order, with as much as could be read.
  virtual void read(const DiskRead& /*read*/) {}
  virtual void deliver(MemberId speaker, const MediaPacket& packet) = 0;
  // Names a packet that was delivered before its screen left `showing`, and that is part of the
  // screen's picture again.
  virtual void recall(MemberId /*speaker*/, const MediaPacket& /*packet*/) {}
  // Names a repeat of a packet that was already delivered for the picture that is being shown.
  virtual void remind(MemberId /*speaker*/, ByteView /*payload*/) {}
  // That member's camera has lost its tile here, so the gap that follows is no fault.
  virtual void put_away(MemberId /*camera*/) {}
  virtual void notify(const Event& event) = 0;
  // The index of the last Applied event that the application has really taken in this run.
  virtual uint64_t taken_through() const { return UINT64_MAX; }
  // Unix time, from a clock that may have been set since the start.
  virtual std::optional<Duration> date() const { return std::nullopt; }
  // The log has this run's join. That confirms its name and its invite, apart from what an
  // InviteReplaced says. This may be called more than once.
  virtual void confirm_entry() {}
  // Trouble that the user should hear of, though the call goes on.
  virtual void warn(const Reason& /*what*/) {}
  virtual void trace(const Trace& /*step*/) {}
};

}  // namespace lanternhall
