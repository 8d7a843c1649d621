#pragma once

#include <functional>
#include <map>
#include <set>

#include "browser/carrier/web_rtc.h"
#include "core/base/random.h"
#include "core/base/time.h"

namespace lanternhall::browser {

// Virtual time.
class Timeline {
 public:
  Time now() const { return now_; }
  void after(Duration wait, std::function<void()> action) {
    actions_.emplace(now_ + wait, std::move(action));
  }
  // Whether `done` came true in time.
  bool run_until(const std::function<bool()>& done, Duration within);
  void run_for(Duration length);

 private:
  Time now_{1h};
  std::multimap<Time, std::function<void()>> actions_;
};

class FakeWebRtc;

// What lies between the fake browsers.
struct FakeInternet {
  Timeline time;
  Random random{1};
  double loss = 0;  // of frames
  std::vector<FakeWebRtc*> browsers;
  std::set<std::pair<const FakeWebRtc*, const FakeWebRtc*>> blocked;
};

// It is as strict as a browser: two connections meet only if each has the other's credentials and a
// candidate, and exactly one starts DTLS. Its tracks bring blanks at Firefox's pace.
class FakeWebRtc final : public WebRtc {
 public:
  struct Inputs {
    std::function<void(ConnectionId, const std::string&)> offer;
    std::function<void(ConnectionId)> connected;
    std::function<void(ConnectionId, size_t)> blank;
    std::function<void(ConnectionId, Bytes)> frame;
    std::function<void(ConnectionId)> model = {};
  };

  FakeWebRtc(FakeInternet& internet, Inputs inputs);

  void open(ConnectionId id, size_t tracks, std::string_view ice_servers) override;
  void grow(ConnectionId id, size_t tracks) override;
  void set_answer(ConnectionId id, std::string_view sdp) override;
  void add_candidate(ConnectionId id, std::string_view line) override;
  void send(ConnectionId id, size_t track, ByteView datagram) override;
  void discard(ConnectionId id, size_t track) override;
  void set_resting(ConnectionId id, bool resting) override { ends_.at(id).resting = resting; }
  void close(ConnectionId id) override { ends_.erase(id); }

  // Every connection so far goes dead, and neither end is told, as when the address changes.
  void sever();
  // The same, and its page hears nothing more.
  void crash();
  bool reaches(const FakeWebRtc& other) const;
  size_t number() const { return number_; }
  size_t open_now() const { return ends_.size(); }
  size_t opened = 0;
  size_t blanks_made = 0;
  size_t bytes_sent = 0;
  bool copies = false;  // of one frame, as Chromium does
  bool has_network = true;
  bool has_udp = true;  // without it, only TURN gets through
  size_t opened_with_turn = 0;
  // How long each of these TURN servers takes to allocate. Any other names no candidate.
  std::map<std::string, Duration> turn_times;
  // Those of them that the newest connection to meet another was offered.
  std::vector<std::string> turns_in_use;
  Time checks_began_at;
  bool has_audio = true;

 private:
  struct End {
    std::string user;
    std::string answer;
    std::vector<size_t> blanks;
    size_t offered = 0;  // tracks. Those with blanks have been answered
    bool has_turn = false;
    std::vector<std::string> turns;
    bool has_relay = false;
    bool has_candidate = false;
    bool resting = false;
    bool severed = false;
    FakeWebRtc* other = nullptr;
    ConnectionId others_id = 0;
  };

  void if_open_after(Duration wait, ConnectionId id, const std::function<void(End&)>& action);
  std::string offer(const End& end, size_t tracks, bool has_gathered) const;
  void try_to_meet(ConnectionId id);
  void make_blanks(ConnectionId id);

  FakeInternet& internet_;
  Inputs inputs_;
  size_t number_;
  std::map<ConnectionId, End> ends_;
  bool crashed_ = false;
};

}  // namespace lanternhall::browser
