#pragma once

#include "browser/tab.h"
#include "world.h"

namespace lanternhall::load {

// A browser's WebRTC, between tabs of one process. Offers gain candidates at Chromium's pace, since
// each new one is a signal at the servers. Two ends meet once each has the other's credentials and
// a candidate. Frames then pass in memory.
//
// A connection holds too few blanks for padding, so no tab measures its uplink. The servers would
// see none of that, and it would take most of the load's time.
class PeerConnections final : public browser::WebRtc, public Mortal<PeerConnections> {
 public:
  using Input = std::function<void(browser::Tab&, Time)>;

  PeerConnections(World& world, std::function<void(const Input&)> give)
      : world_(world), give_(std::move(give)) {}
  PeerConnections(const PeerConnections&) = delete;
  ~PeerConnections() override;

  void open(browser::ConnectionId id, size_t tracks, std::string_view ice_servers) override;
  void grow(browser::ConnectionId id, size_t tracks) override;
  void set_answer(browser::ConnectionId id, std::string_view sdp) override;
  void add_candidate(browser::ConnectionId id, std::string_view line) override;
  void send(browser::ConnectionId id, size_t track, ByteView datagram) override;
  void discard(browser::ConnectionId /*id*/, size_t /*track*/) override {}
  void set_resting(browser::ConnectionId /*id*/, bool /*resting*/) override {}
  void close(browser::ConnectionId id) override;

 private:
  struct End {
    PeerConnections* owner = nullptr;
    browser::ConnectionId id = 0;
    uint64_t other = 0;  // as its answer names it
    size_t tracks = 0;
    bool has_candidate = false;
    bool is_connected = false;
  };

  // Every end of the process, by the number that is its ICE user name.
  static std::unordered_map<uint64_t, End>& ends();
  static End* find(uint64_t number);
  void offer_after(Duration wait, uint64_t number, size_t candidates);
  void connect(uint64_t number);
  void give_blanks(browser::ConnectionId id, size_t tracks, size_t each);

  World& world_;
  std::function<void(const Input&)> give_;
  std::map<browser::ConnectionId, uint64_t> numbers_;
};

}  // namespace lanternhall::load
