#pragma once

#include <nlohmann/json.hpp>

#include "core/membership/names.h"
#include "room/attendance.h"
#include "room/captions.h"
#include "room/chat_book.h"
#include "room/message.h"
#include "room/minute_book.h"
#include "room/quality_log.h"
#include "room/reactions.h"
#include "room/recording_notice.h"

namespace lanternhall::room {

// What the meeting's page shows and may ask for. lanternhall-meet runs one for the page that it
// serves, and a page that is a member by itself runs one in its Worker.
class Room {
 public:
  // The member is away until attendance() hears of a page.
  explicit Room(Participant& participant);

  // The minutes of so many meetings that are over can be saved.
  static constexpr size_t kEarlierMeetings = 2;
  // From the stored events that come before the first that the call will tell of.
  void recall(MinuteBook minutes) { minutes_ = std::move(minutes); }
  UnloggedLines take_unsaved_lines() { return minutes_.take_unlogged(); }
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
  std::string perform(const DoubtedChat& chat);
  std::string perform(const Order& order);
  std::string perform(const ByName& request);
  std::string perform(const DeleteChat& deletion);
  std::string perform(const CastBallot& ballot);
  std::string perform(const SendMessage& message);
  std::string perform(const Watch& watch);
  std::string perform(const Switch& change);
  std::string perform(const Leave& leave);
  std::string perform(const React& react);
  std::string perform(const Record& record);
  std::string perform(const ShowQuality& panel);
  std::string perform(const SetClock& clock);
  std::string perform(const Save& save);

  void follow_members(bool mute_since_switched_on);
  void on_ended(const CallEvent& last);
  void follow_own_mute(const CallEvent& event);
  void tell_of_unmute();
  void follow_meeting();
  void follow_lobby();
  void follow_rights();
  void take_caption(const CallEvent& message);
  void follow_recording();
  void switch_off();
  void take_minutes(const CallEvent& event);
  void note_who_is_present();
  Result<nlohmann::json> signed_minutes(WhichMeetings which) const;
  nlohmann::json files(std::string_view what) const;
  // True if that is a change.
  bool show(const char* key, nlohmann::json value);

  Participant& participant_;
  Attendance attendance_;
  ChatBook chat_;
  MinuteBook minutes_;
  QualityLog quality_;
  Reactions reactions_;
  Captions captions_;
  RecordingNotice recording_;
  WallClock clock_;
  CallMeeting meeting_;
  control::Likenesses alike_;
  CallMember own_;  // as it was last listed
  nlohmann::json view_;
  uint64_t version_ = 1;
  uint64_t taken_ = 0;      // the number of the page's last request
  uint64_t asked_ = 0;      // the id under which the call will answer that, if it will
  uint64_t mutes_ = 0;      // how often one has switched the devices off
  uint64_t quietings_ = 0;  // and a moderator only the microphone
  bool muted_ = false;
  bool is_in_audience_ = false;
  uint64_t last_of_vote_ = 0;  // the index of the last event of any vote
  bool saw_mute_ = false;      // the order for that
  // The list of members may show an unmute before or after the log has said whose doing it was.
  enum class Unmuter : uint8_t { kModerator, kNotYetKnown, kNobody };
  Unmuter unmuter_ = Unmuter::kModerator;
  bool is_unmute_untold_ = false;
  Time now_{};  // of the last tick
  Time look_at_ = kLongAgo;
  uint64_t version_sent_ = 0;
  uint64_t lines_sent_ = 0;
};

// As the page gets it. Bytes that are no UTF-8 are replaced.
std::string to_text(const nlohmann::json& message);

}  // namespace lanternhall::room
