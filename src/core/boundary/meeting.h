#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/ids.h"

namespace lanternhall {

enum class DoorState : uint8_t { kOpen, kLobby, kLocked };

// The words by which requests and events name a setting, in the order of its values.
inline constexpr std::array<std::string_view, 3> kDoorWords{"open", "lobby", "locked"};
inline constexpr std::array<std::string_view, 2> kWhoMayWords{"everyone", "moderators"};
inline constexpr std::array<std::string_view, 2> kWhoMayJoinWords{"everyone", "granted"};
inline constexpr std::array<std::string_view, 2> kSwitchWords{"off", "on"};

constexpr std::string_view word_for(DoorState door) {
  return kDoorWords[static_cast<size_t>(door)];
}

struct VoteState {
  uint64_t index = 0;  // of the event that opened it
  std::string question;
  std::vector<std::string> choices;
  std::vector<uint32_t> totals;
  uint32_t electorate = 0;
  bool is_open = true;
  std::string fingerprint;
  std::vector<std::string> yet_to_vote;  // of those who are present, while it is open

  friend bool operator==(const VoteState&, const VoteState&) = default;
};

// How the meeting is being run. As an event, it says that this has changed.
struct MeetingState {
  struct Visitor {
    MemberId id = kNobody;
    std::string name;
    bool is_silent = false;  // it has stopped knocking, and may have gone
    friend bool operator==(const Visitor&, const Visitor&) = default;
  };

  DoorState door = DoorState::kOpen;
  std::vector<Visitor> waiting;    // in the order of their coming
  std::vector<std::string> hands;  // in the order of their raising
  std::vector<std::string> recording;
  bool only_moderators_chat = false;
  bool only_moderators_share = false;
  bool only_moderators_speak = false;
  bool only_moderators_record = false;
  bool demands_grants = false;
  std::vector<std::string> floor;  // guests who may speak all the same
  std::string title;
  std::optional<VoteState> vote;  // the meeting's latest

  friend bool operator==(const MeetingState&, const MeetingState&) = default;
};

}  // namespace lanternhall
