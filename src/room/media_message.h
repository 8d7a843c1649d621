#pragma once

#include <functional>
#include <string>

#include "core/base/time.h"
#include "core/base/wire.h"
#include "lanternhall/call.h"

// Sound and picture between a page and its member. A message is a run of records.
namespace lanternhall::room {

inline constexpr size_t kCameraSizes = 3;

struct MediaRecord {
  // What each sets on its way to the page, and then on its way to the member.
  enum class Kind : uint8_t {
    kRtp,           // track, name, bytes; track, number (the camera's size), bytes
    kKeyframe,      // a request: track, number (the camera's size); name
    kSenderReport,  // name, bytes; never
    kReplayScreen,  // never; name
    kStatus,        // number (a stamp), bytes (a MediaStatus); number (the latest stamp)
  };

  Kind kind = Kind::kRtp;
  Track track = Track::kAudio;
  uint64_t number = 0;
  std::string_view name;
  ByteView bytes;
};

// All that a page must know. It is repeated, so a page that is new or has lost messages catches up.
struct MediaStatus {
  static constexpr Duration kInterval = 250ms;
  // A page's message that echoes an older stamp has waited too long to be played.
  static constexpr Duration kGoodFor = 1250ms;

  std::vector<uint32_t> camera_kbps;
  std::vector<uint32_t> screen_kbps;
  std::vector<std::string> screens;  // whose are being shown
};

void append_record(Bytes& message, const MediaRecord& record);
// Stops at a record that cannot be read.
void for_each_record(ByteView message, const std::function<void(const MediaRecord&)>& visit);

Bytes serialise(const MediaStatus& status);
MediaStatus parse_status(ByteView bytes);

}  // namespace lanternhall::room
