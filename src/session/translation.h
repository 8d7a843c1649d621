#pragma once

#include "lanternhall/call.h"
#include "session/call_session.h"

namespace lanternhall {

// What a session says, in the public headers' terms.
CallEvent translated(const Event& event, CallSession& session);
std::vector<CallMember> translated(const std::vector<MemberSummary>& members);
std::vector<ShownTrack> translated(const Showing& showing);
std::vector<StoppedTrack> translated(const std::vector<StoppedVideo>& stopped);

CallEvent packet_event(std::string_view speaker, const MediaPacket& packet);
// Only when there is news of the stream's timing.
std::optional<CallEvent> report_event(std::string_view speaker, const rtp::Delivery& delivery);

}  // namespace lanternhall
