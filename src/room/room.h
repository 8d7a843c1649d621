#pragma once

#include <nlohmann/json.hpp>

#include "room/attendance.h"
#include "room/chat_book.h"
#include "room/message.h"

namespace lanternhall::room {

// What the meeting's page shows and may ask for. lanternhall-meet runs one for the page that it
// serves, and a page that is a member by itself runs one in its Worker.
class Room {
 public:
  // The member is away until attendance() hears of a page.
  explicit Room(Participant& participant);

  void on_event(const CallEvent& event);
  // Four times a second is often enough.
  void tick(Time now);

  // Takes a message from the page, and returns the answer. A page numbers its requests, so that one
  // which is sent again is not done again.
  std::string receive(std::string_view message);
  // Another page takes over, and counts from 1. Returns the last number taken from the one before.
  uint64_t change_page();
  Attendance& attendance() { return attendance_; }

  // Rises whenever the view changes.
  uint64_t version() const { return version_; }
  // With the chat's lines from `line` on.
  nlohmann::json view(uint64_t line) const;
  // For a page whose messages are never lost: the next one, if the view has changed since the last.
  std::optional<std::string> next_view();

 private:
  // Each returns why not, or nothing.
  std::string perform(const Chat& chat);
  std::string perform(const Order& order);
  std::string perform(const ByName& request);
  std::string perform(const Watch& watch);
  std::string perform(const Switch& change);
  std::string perform(const Leave& leave);

  void follow_members(bool mute_since_switched_on);
  void switch_off();
  // True if that is a change.
  bool show(const char* key, nlohmann::json value);

  Participant& participant_;
  Attendance attendance_;
  ChatBook chat_;
  nlohmann::json view_;
  uint64_t version_ = 1;
  uint64_t taken_ = 0;  // the number of the page's last request
  uint64_t mutes_ = 0;  // how often one has switched the devices off
  bool muted_ = false;
  Time look_at_ = kLongAgo;
  uint64_t version_sent_ = 0;
  uint64_t lines_sent_ = 0;
};

// As the page gets it. Bytes that are no UTF-8 are replaced.
std::string to_text(const nlohmann::json& message);
const char* word_for(CallState state);

}  // namespace lanternhall::room
