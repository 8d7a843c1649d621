#pragma once

#include <set>
#include <utility>

#include "room/media_message.h"
#include "room/participant.h"

namespace lanternhall::room {

// The header extensions that a page sends with its sound, and those that it takes.
HeaderExtensions extensions_from_page();
HeaderExtensions extensions_to_page();

// The member's end of a page's sound and picture. The page's end is endpoint::Endpoint.
class MediaPort {
 public:
  explicit MediaPort(Participant& participant) : participant_(participant) {}

  // Packets and sender reports ask nothing of the participant, so they may come from inside it.
  void on_event(Time now, const CallEvent& event);
  void receive(Time now, ByteView message);
  // What there is for the page, which may be nothing. It can wait until deadline().
  Bytes take_message(Time now);
  Time deadline() const { return std::min(status_due_, due_); }

 private:
  void add(Time due, const MediaRecord& record);
  void add_picture(Time now, Track track, const CallEvent& event);
  void add_status(Time now);

  Participant& participant_;
  MediaStatus status_;
  Time status_due_ = kLongAgo;
  std::set<std::pair<Track, uint64_t>> broken_;  // pictures of which packets were dropped
  Bytes message_;
  Time due_ = kNever;  // of that
  Time frames_taken_ = kLongAgo;
  bool ends_a_frame_ = false;
};

}  // namespace lanternhall::room
