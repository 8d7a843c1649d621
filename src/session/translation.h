#pragma once

#include "lanternhall/call.h"
#include "session/call_session.h"

namespace lanternhall {

// What a session says, in the public headers' terms.
CallEvent translated(const Event& event, CallSession& session);
// An Applied, OrderApplied, ChatDeleted or Forgotten, which is all that a stored log gives.
CallEvent translated_from_log(const Event& event);
std::vector<CallMember> translated(const std::vector<MemberSummary>& members);
CallMeeting translated(const MeetingState& meeting);
std::vector<ShownTrack> translated(const Showing& showing);
std::vector<StoppedTrack> translated(const std::vector<StoppedVideo>& stopped);
std::vector<CallPath> translated(const std::vector<PathSummary>& paths);
CallStats stats_of(const CallSession& session);

// Whether the list of members may differ after it.
bool may_change_members(const CallEvent& event);

// The other way. Neither has an id yet.
Request ballot_for(uint64_t vote, std::string_view choice);
Request message_for(std::string_view body, const CallMember& to, Duration lifetime);
Request request_for(Action action, std::string_view argument);
Request request_for(Action order, const CallMember& target);
Watching watching_for(const WatchOptions& options);

CallEvent packet_event(std::string_view speaker, const MediaPacket& packet);
// Only when there is news of the stream's timing.
std::optional<CallEvent> report_event(std::string_view speaker, const rtp::Delivery& delivery);
// A kWarning or a kEnded.
CallEvent event_for(CallEvent::Type type, const Reason& why);

}  // namespace lanternhall
