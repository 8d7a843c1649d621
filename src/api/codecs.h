#pragma once

#include <map>

#include "lanternhall/call.h"
#include "rtp/inspector.h"
#include "rtp/sdp.h"

namespace lanternhall {

// Names the codec of each packet for the application, since nothing in a call signals it.
class Codecs {
 public:
  // Empty while it is not known.
  std::string_view name(Time now, std::string_view speaker, const MediaPacket& media) {
    const std::optional<rtp::Packet> packet = rtp::parse(media.payload);
    if (!packet) return {};
    auto known = speakers_.find(speaker);
    if (known == speakers_.end()) known = speakers_.emplace(speaker, Speaker{}).first;
    auto& [audio, camera, screen] = known->second;
    rtp::Inspector& video = media.track == VideoTrack::kScreen ? screen : camera;
    rtp::Inspector& inspector = media.kind == MediaKind::kAudio ? audio : video;
    return rtp::name_of(inspector.inspect(now, *packet).stream.codec);
  }

  void keep_only(const std::vector<CallMember>& members) {
    std::erase_if(speakers_, [&](const auto& speaker) {
      return std::ranges::count(members, speaker.first, &CallMember::name) == 0;
    });
  }

 private:
  struct Speaker {
    rtp::Inspector audio{MediaKind::kAudio};
    rtp::Inspector camera{MediaKind::kVideo};
    rtp::Inspector screen{MediaKind::kVideo};
  };

  std::map<std::string, Speaker, std::less<>> speakers_;
};

}  // namespace lanternhall
