#pragma once

#include "core/boundary/driver.h"
#include "core/link/make_carrier.h"
#include "session/stored_profile.h"

namespace lanternhall {

// Which part of the profile a save is for. A platform may store the whole profile for both. One
// whose disk can fill up or hang keeps the switches apart, since a lost one turns a microphone on.
enum class ProfilePart : uint8_t { kWhole, kSwitches };

// What a session needs of the machine or page that it runs on: datagrams and storage. Calls come
// from inside the session, so every answer comes later, and views are valid only until they return.
class Platform {
 public:
  virtual ~Platform() = default;

  // As in Driver.
  virtual void send(const Address& to, ByteView datagram, Cargo cargo) = 0;
  // Answered in order by CallSession::handle_write_done.
  virtual void write(DiskWrite write) = 0;
  // Answered in order by CallSession::handle_read_done.
  virtual void read(const DiskRead& read) = 0;
  // Stores encode(profile) durably, after every write so far. Answered in order by
  // CallSession::handle_save_done.
  virtual void save(ProfilePart part, const StoredProfile& profile) = 0;

  // As in Driver.
  virtual std::optional<Duration> date() const { return std::nullopt; }
  // What the links send by, if that is not plain UDP alone.
  virtual link::MakeCarrier make_carrier() { return {}; }

  // Only a platform with UDP sockets of its own needs these. The first three are as in Driver.
  virtual void send_near(const Address& to, ByteView datagram, uint8_t /*hops*/) {
    send(to, datagram, Cargo::kControl);
  }
  virtual void close_socket(uint16_t /*spare*/) {}
  virtual void keep_mappings(uint32_t /*count*/) {}
  virtual uint64_t send_failures() const { return 0; }
  // That rendezvous has been asked in this run, and has never answered.
  virtual bool is_gone(const HostPort& /*server*/) const { return false; }
  // The call has confirmed this name and invite. They are worth a copy outside the stored state.
  virtual void note_call(const StoredProfile& /*profile*/) {}
};

}  // namespace lanternhall
