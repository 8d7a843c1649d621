#pragma once

#include "support/story.h"

namespace lanternhall::story {

// How many packets the listener is given while the speaker, whatever it knows, talks for so long.
// `seat` is how many arrived before the speaker.
inline uint64_t packets_heard(Story& call, const std::string& listener, const std::string& speaker,
                              uint16_t seat, Duration length) {
  const size_t before = call.diary(listener).arrivals.size();
  Bytes payload(80);
  for (const Time end = call.now() + length; call.now() < end; call.run_for(20ms)) {
    const check::Stamp stamp{.captured = call.now(),
                             .number = check::audio_number_at(call.now()),
                             .speaker = seat,
                             .floor = check::kNoFloor,
                             .kind = MediaKind::kAudio};
    check::write_synthetic(stamp, payload);
    call.tell(speaker,
              [&](Peer& peer, Time now) { peer.publish(now, check::packet_of(stamp, payload)); });
  }
  return std::ranges::count_if(std::span(call.diary(listener).arrivals).subspan(before),
                               [&](const Arrival& one) { return one.stamp.speaker == seat; });
}

}  // namespace lanternhall::story
