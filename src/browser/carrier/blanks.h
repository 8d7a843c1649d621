#pragma once

#include <deque>

#include "browser/carrier/web_rtc.h"

namespace lanternhall::browser {

// Counts the blanks that one connection holds, and spends them on datagrams. Each track brings 100
// a second in Chromium and 50 in Firefox, so a stock of them takes the bursts.
class Blanks {
 public:
  static constexpr size_t kMostOfATrack = 200;
  // Datagrams that wait while the stock is empty, as in a router's queue.
  static constexpr size_t kMostWaiting = 32;

  Blanks(WebRtc& web_rtc, ConnectionId id) : web_rtc_(web_rtc), id_(id) {}

  // The other end receives only so many.
  void use_tracks(size_t count) { held_.resize(count); }
  void on_blank(size_t track);
  // False if it is dropped.
  bool send(ByteView datagram);

 private:
  void spend(size_t track, ByteView datagram);
  void rest_or_run();

  WebRtc& web_rtc_;
  ConnectionId id_;
  std::vector<size_t> held_;  // for each track
  std::deque<Bytes> waiting_;
  bool resting_ = false;
};

}  // namespace lanternhall::browser
