#pragma once

#include <nlohmann/json.hpp>
#include <span>

#include "core/boundary/events.h"
#include "session/figures.h"

namespace lanternhall {

using Json = nlohmann::ordered_json;

// One line of ASCII, so that no text in it can steer a terminal or pass for a line end.
std::string line_of(const Json& value);

Json json_of(const StateChanged& event);
Json json_of(const HostChanged& event);
Json json_of(const RootChanged& event);
Json json_of(const ParentChanged& event);
Json json_of(const Applied& event);
Json json_of(const MessageCame& event);
Json json_of(const MeetingState& event);
Json json_of(const MicrophoneMuted& event);
Json json_of(const UnsavedLine& event);
Json json_of(const UnsavedMutes& event);
Json json_of(const Forgotten& event);
Json json_of(const ChatDeleted& event);
Json json_of(const JoinRefused& event);
Json json_of(const KeyframeWanted& event);
Json json_of(const SpeakersChanged& event);
Json json_of(const DevicesChanged& event);
Json json_of(const PresenceChanged& event);
Json json_of(const ModeratorsChanged& event);
Json json_of(const Showing& event);
Json json_of(const SendAdvice& event);
Json json_of(const Acked& event, const Json& request);
Json json_of(const Refused& event, const Json& request);
Json json_of(const PeerStats& stats, PeerState state, std::span<const Figure> figures);

}  // namespace lanternhall
