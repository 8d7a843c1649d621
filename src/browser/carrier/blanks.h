#pragma once

#include <deque>

#include "browser/carrier/web_rtc.h"
#include "core/flow/pacer.h"

namespace lanternhall::browser {

// A browser sends a datagram as the payload of a blank, which is an empty audio frame that its
// encoder has made. This class counts the blanks that one connection holds, and spends them on
// datagrams. Each track makes 100 a second in Chromium and 50 in Firefox, so a stock of them covers
// bursts.
//
// If the browser can send copies of a frame, one model frame on the first track serves for all
// datagrams. The tracks then rest for good, and nothing waits here.
class Blanks {
 public:
  static constexpr size_t kMostOfATrack = 200;
  // The most datagrams that may wait while the stock is empty. More would wait so long that it
  // would look like the queue of a thin link.
  static constexpr size_t kMostWaiting = 6;
  // Padding must leave this many blanks in the stock, which is enough for a keyframe.
  static constexpr size_t kReserve = 128;

  Blanks(WebRtc& web_rtc, ConnectionId id) : web_rtc_(web_rtc), id_(id) {}

  // Uses only this many tracks, since the other end receives no more.
  void use_tracks(size_t count);
  size_t tracks() const { return held_.size(); }
  void on_blank(size_t track);
  void on_model();
  // Only control and audio may wait here. The rest waits with its sender.
  bool takes(Priority priority) const;
  // False if it is dropped.
  bool send(ByteView datagram);
  // Whether so much padding may follow at once. If not, the stock is filled for the next time.
  bool spare(size_t datagrams);
  // The tracks do not keep up with what is sent.
  bool are_too_few() const;

 private:
  size_t stock() const;
  void spend(size_t track, ByteView datagram);
  void rest_above(size_t level);

  WebRtc& web_rtc_;
  ConnectionId id_;
  std::vector<size_t> held_;  // for each track
  std::deque<Bytes> waiting_;
  bool has_model_ = false;
  bool resting_ = false;
  size_t supplied_ = 0;   // since the last tracks were added
  size_t shortfall_ = 0;  // of that supply, against the datagrams that were not padding
  size_t padding_ = 0;    // datagrams that are still to come
};

}  // namespace lanternhall::browser
