#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "core/base/footprint.h"
#include "core/boundary/config.h"
#include "core/boundary/driver.h"
#include "core/boundary/stats.h"
#include "core/link/make_carrier.h"
#include "core/self/departure.h"

namespace lanternhall {

// One run of one member of a call: all of the logic, and no sockets, threads, clocks or files.
// Feed it inputs with the time on a clock that counts sleep. It acts through its Driver before each
// call returns. After any input, call handle_timeout() when next_deadline() comes.
class Peer {
 public:
  Peer(PeerConfig config, const StoredState& stored, Driver& driver, Time now,
       const link::MakeCarrier& make_carrier = {});
  ~Peer();
  // Why `stored` cannot be read, or empty. The peer then ignores every input.
  const std::string& failure() const;

  // Decrypts in place.
  void handle_datagram(Time now, const Address& from, std::span<uint8_t> datagram);
  // Runs what a carrier does when it hears from the world, such as of a connection that is up.
  void handle_carrier(Time now, const std::function<void()>& input);
  void handle_write_done(Time now, WriteId write, bool durable);
  void handle_read_done(Time now, Records records);
  void handle_timeout(Time now);
  Time next_deadline() const;

  void submit(Time now, const Request& request);
  void publish(Time now, const MediaPacket& packet);
  // Asks for keyframes of that member's camera and screen. Returns false if it sends no video.
  bool request_keyframe(Time now, MemberId speaker);
  void watch(Time now, Watching watch);
  // A device that is switched on counts as having been off until now, or until `since` if that is
  // earlier. Packets that were taken in before then are not sent.
  void set_devices(Time now, Devices devices, Time since = kNever);
  // The screen's encoder has sent an RTCP BYE, or has begun again.
  void set_screen_ended(Time now, bool ended);
  // Withdraws part of this peer's stored screen, which is kept for members who lack its picture.
  // `stays` is asked about each packet in turn, and the first that stays must start a keyframe.
  void sift_screen(Time now, const std::function<bool(ByteView)>& stays);
  // While `holds` is set, no further request goes to the log.
  void hold_requests(Time now, bool holds);
  // Says that a person or an encoder is attached, so this member is more than a listener even while
  // it is quiet.
  void expect_voice();
  // While the member is away, all its devices count as off.
  void set_away(Time now, bool away, Time since = kNever);
  // For a phone, or a tab that is hidden or stalls: it then relays or hosts only when nobody else
  // can.
  void set_last_resort(Time now, bool last_resort);
  // Sets how many datagrams a second, sent and received together, would fill the processor. The
  // peer then offers no more room for children than it can feed.
  void set_processor(Time now, uint32_t datagrams_per_second);
  // Hands over, then ends in PeerState::kLeft within 3 s, unless its leave is extended.
  void leave(Time now);
  const OwnDeparture& departure() const;
  // Gives away this peer's children, its host's role and its seat. After any later
  // network_changed(), it takes duties again.
  void prepare_to_sleep(Time now);
  bool ready_to_sleep() const;
  // For a tab that is about to be closed or reloaded, and has no time to leave. It counts as a
  // goodbye unless the member is back within a few seconds.
  void announce_closing(Time now);
  void set_local_addresses(std::vector<Address> addresses,
                           const std::array<Address, 2>& default_sources = {});
  // Unlike network_changed(), this does not end a sleep, since addresses also disappear as a
  // machine suspends.
  void look_for_paths(Time now);
  void network_changed(Time now);
  // That address answered a datagram with "port unreachable".
  void handle_refusal(Time now, const Address& address);
  // A page's socket to that server was lost and is open again, so the server may have restarted.
  void handle_reconnection(Time now, const Address& server);
  // The name of PeerConfig::rendezvous[server] now gives another address.
  void move_rendezvous(Time now, size_t server, const Address& address);

  MemberId id() const;
  PeerState state() const;
  // This run has caught up with the orders from before it began.
  bool may_send() const;
  // This member is a moderator, and not just by a grant or as the stand-in.
  bool is_appointed() const;
  const SendGate& gate() const;
  // Empty until the member's join has been applied here.
  std::string_view name_of(MemberId member) const;
  // kNobody if no member has that name.
  MemberId id_of(std::string_view name) const;
  PeerStats stats() const;
  // The paths to all members that have been heard in the last few seconds.
  std::vector<PathSummary> paths() const;
  const MeetingState& meeting() const;
  // What the next media packet will touch, for a driver that runs more peers than its cache holds.
  void outline(Footprint& footprint) const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace lanternhall
